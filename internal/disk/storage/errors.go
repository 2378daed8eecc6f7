package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
)

// An error of this package wraps at most one of these.
var (
	// ErrCorrupt marks every error that reports damaged, missing or misplaced stored data.
	ErrCorrupt = errors.New("stored data is corrupt")
	// ErrUnreadable marks an I/O error in opening or reading a store's file. The
	// data may be intact, so a later attempt may succeed.
	ErrUnreadable = errors.New("stored data is unreadable")
)

// resourceErrors describe the process or the file system, and not one file.
var resourceErrors = []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS}

// classifyReadError converts the result of opening or reading path, which must exist.
func classifyReadError(path string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: %s is missing", ErrCorrupt, path)
	case slices.ContainsFunc(resourceErrors, func(target error) bool { return errors.Is(err, target) }):
		return fmt.Errorf("%s: %w", path, err)
	}
	return fmt.Errorf("%w: %s: %w", ErrUnreadable, path, err)
}

// classifyLinkError converts the result of linking to source. Most failures, such
// as a file system without hard links, say nothing about that file.
func classifyLinkError(source string, err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		return classifyReadError(source, err)
	}
	return err
}
