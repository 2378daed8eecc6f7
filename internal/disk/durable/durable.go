// Package durable holds file operations that survive a power loss.
package durable

import (
	"errors"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TemporarySuffix ends the name of a file that ReplaceFile has not finished.
const TemporarySuffix = ".tmp"

// SyncDirectory makes the names in directory durable.
func SyncDirectory(fileSystem vfs.FS, directory string) error {
	file, err := fileSystem.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// CreateDirectory creates directory if necessary, and syncs it and every readable
// ancestor that supports it. That also covers changes which an earlier process did not sync.
func CreateDirectory(fileSystem vfs.FS, directory string) error {
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for path := directory; ; path = fileSystem.PathDir(path) {
		err := SyncDirectory(fileSystem, path)
		// Such an ancestor is on another file system than directory, for example a read-only root.
		lacksSync := path != directory && (errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) || errors.Is(err, errors.ErrUnsupported))
		if err != nil && !lacksSync && !errors.Is(err, fs.ErrPermission) {
			return err
		}
		if fileSystem.PathDir(path) == path {
			return nil
		}
	}
}

// Rename renames a file or directory within one parent directory.
func Rename(fileSystem vfs.FS, oldPath, newPath string) error {
	if err := fileSystem.Rename(oldPath, newPath); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, fileSystem.PathDir(newPath))
}

// ReplaceFile atomically replaces the contents of the file at path.
func ReplaceFile(fileSystem vfs.FS, path string, contents []byte) error {
	return ReplaceFileThrough(fileSystem, path+TemporarySuffix, path, contents)
}

// ReplaceFileThrough is ReplaceFile for a path with several writers, each of which needs its own temporaryPath.
func ReplaceFileThrough(fileSystem vfs.FS, temporaryPath, path string, contents []byte) error {
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// vfs.File.Write may modify its argument; WriteAt does not.
	_, err = file.WriteAt(contents, 0)
	if err = errors.Join(err, file.SyncData(), file.Close()); err != nil {
		return err
	}
	return Rename(fileSystem, temporaryPath, path)
}

// ReadFile returns the contents of the file at path.
func ReadFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	contents, err := io.ReadAll(file)
	return contents, errors.Join(err, file.Close())
}
