package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDetached reports that a path no longer names the file or directory that the process opened.
var ErrDetached = errors.New("was deleted, moved, replaced or hidden by a mount while it was in use")

// ErrNoProcFS reports that paths cannot be resolved through a descriptor.
var ErrNoProcFS = errors.New("/proc is not mounted")

// PinnedFS is the operating system's file system, except that a path below a pinned
// directory is resolved from that directory's descriptor. A later mount, rename or
// deletion therefore cannot redirect an operation to another directory's files.
type PinnedFS struct {
	vfs.FS
	subdirectories []string
	onDetached     func(error)

	mutex sync.Mutex
	// directories has each parent before its subdirectories.
	directories []pinnedDirectory
	// openPaths holds the directories, the locks and the files of OpenReadWrite.
	openPaths []*openPath
}

type pinnedDirectory struct {
	path, descriptorPath string
	handle               *os.File
}

// openPath is a path with the identity of the file that was opened through it.
type openPath struct {
	path string
	info fs.FileInfo
}

// PinDirectory durably creates directory if necessary, and pins it. Each path in subdirectories,
// which may be on other volumes, is pinned by its first MkdirAll. onDetached
// receives every error that wraps ErrDetached, and must not block.
func PinDirectory(directory string, subdirectories []string, onDetached func(error)) (*PinnedFS, error) {
	if err := CreateDirectory(vfs.Default, directory); err != nil {
		return nil, err
	}
	p := &PinnedFS{FS: vfs.Default, subdirectories: subdirectories, onDetached: onDetached}
	return p, p.pinDirectory(filepath.Clean(directory))
}

func (p *PinnedFS) pinDirectory(path string) error {
	handle, err := callResolved(p, path, os.Open)
	if err != nil {
		return err
	}
	info, err := handle.Stat()
	if err == nil {
		err = checkDescriptorPath(GetDescriptorPath(handle), info)
	}
	if err != nil {
		return errors.Join(err, handle.Close())
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if slices.ContainsFunc(p.directories, func(pinned pinnedDirectory) bool { return pinned.path == path }) {
		return handle.Close()
	}
	p.directories = append(p.directories, pinnedDirectory{path, GetDescriptorPath(handle), handle})
	p.openPaths = append(p.openPaths, &openPath{path, info})
	return nil
}

func checkDescriptorPath(path string, expected fs.FileInfo) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(info, expected) {
		return fmt.Errorf("%w: %s does not name the open directory", ErrNoProcFS, path)
	}
	return err
}

// resolvePath returns a path that leads through the nearest pinned directory, if there is one.
func (p *PinnedFS) resolvePath(path string) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, pinned := range slices.Backward(p.directories) {
		if relative, err := filepath.Rel(pinned.path, path); err == nil && filepath.IsLocal(relative) {
			return pinned.descriptorPath + string(filepath.Separator) + relative
		}
	}
	return path
}

// watchPath includes the file that has just been opened at path in CheckAttached.
func (p *PinnedFS) watchPath(path string) (*openPath, error) {
	info, err := callResolved(p, path, os.Stat)
	if err != nil {
		return nil, err
	}
	opened := &openPath{path, info}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.openPaths = append(p.openPaths, opened)
	return opened, nil
}

func (p *PinnedFS) unwatchPath(opened *openPath) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.openPaths = slices.DeleteFunc(p.openPaths, func(other *openPath) bool { return other == opened })
}

func (p *PinnedFS) listOpenPaths() []*openPath {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.openPaths)
}

// CheckAttached returns an error that wraps ErrDetached if a pinned directory, a
// lock or an open file of OpenReadWrite is no longer at its path.
func (p *PinnedFS) CheckAttached() error {
	for _, opened := range p.listOpenPaths() {
		if err := p.checkPath(opened); err != nil {
			return err
		}
	}
	return nil
}

// checkPath ignores I/O and permission errors, which do not show where a file is.
func (p *PinnedFS) checkPath(opened *openPath) error {
	info, err := os.Stat(opened.path)
	isDetached := errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || err == nil && !os.SameFile(info, opened.info)
	// Its owner may have closed and deleted the file meanwhile.
	if !isDetached || !slices.Contains(p.listOpenPaths(), opened) {
		return nil
	}
	err = fmt.Errorf("%s %w", opened.path, ErrDetached)
	p.onDetached(err)
	return err
}

// Close releases the directories. Later operations below them fail.
func (p *PinnedFS) Close() (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for i, pinned := range p.directories {
		// The descriptor's number may be reused, and no path below os.DevNull is valid.
		p.directories[i].descriptorPath = os.DevNull
		err = errors.Join(err, pinned.handle.Close())
	}
	p.openPaths = nil
	return err
}
