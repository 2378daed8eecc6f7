package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// setErrorPath makes err name path instead of its resolved form.
func setErrorPath(err error, path string) error {
	if pathError, isPathError := errors.AsType[*fs.PathError](err); isPathError {
		pathError.Path = path
	}
	return err
}

func callResolved[Result any](p *PinnedFS, path string, operation func(string) (Result, error)) (Result, error) {
	result, err := operation(p.resolvePath(path))
	return result, setErrorPath(err, path)
}

func (p *PinnedFS) callResolvedPair(oldPath, newPath string, operation func(string, string) error) error {
	err := operation(p.resolvePath(oldPath), p.resolvePath(newPath))
	if linkError, isLinkError := errors.AsType[*os.LinkError](err); isLinkError {
		linkError.Old, linkError.New = oldPath, newPath
	}
	return err
}

func (p *PinnedFS) openFile(path string, open func(string) (vfs.File, error)) (vfs.File, error) {
	file, err := callResolved(p, path, open)
	if err != nil {
		return nil, err
	}
	return &namedFile{file, path}, nil
}

// Create implements vfs.FS.
func (p *PinnedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return p.openFile(path, func(resolved string) (vfs.File, error) { return p.FS.Create(resolved, category) })
}

// Open implements vfs.FS.
func (p *PinnedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return p.openFile(path, func(resolved string) (vfs.File, error) { return p.FS.Open(resolved, options...) })
}

// OpenDir implements vfs.FS.
func (p *PinnedFS) OpenDir(path string) (vfs.File, error) { return p.openFile(path, p.FS.OpenDir) }

// OpenReadWrite implements vfs.FS. The file's SyncData fails if path no longer names it.
func (p *PinnedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := p.openFile(path, func(resolved string) (vfs.File, error) { return p.FS.OpenReadWrite(resolved, category, options...) })
	if err != nil {
		return nil, err
	}
	opened, err := p.watchPath(path)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &watchedFile{file, p, opened}, nil
}

// ReuseForWrite implements vfs.FS.
func (p *PinnedFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := p.Rename(oldPath, newPath); err != nil {
		return nil, err
	}
	return p.OpenReadWrite(newPath, category)
}

// Lock implements vfs.FS.
func (p *PinnedFS) Lock(path string) (io.Closer, error) {
	// vfs tells the locks of one process apart by path, so this path stays unresolved.
	lock, err := p.FS.Lock(path)
	if err != nil {
		return nil, err
	}
	if err = p.CheckAttached(); err == nil {
		_, err = p.watchPath(path)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// Link implements vfs.FS.
func (p *PinnedFS) Link(oldPath, newPath string) error {
	return p.callResolvedPair(oldPath, newPath, p.FS.Link)
}

// Rename implements vfs.FS.
func (p *PinnedFS) Rename(oldPath, newPath string) error {
	return p.callResolvedPair(oldPath, newPath, p.FS.Rename)
}

// Remove implements vfs.FS.
func (p *PinnedFS) Remove(path string) error {
	return setErrorPath(p.FS.Remove(p.resolvePath(path)), path)
}

// RemoveAll implements vfs.FS.
func (p *PinnedFS) RemoveAll(path string) error {
	return setErrorPath(p.FS.RemoveAll(p.resolvePath(path)), path)
}

// MkdirAll implements vfs.FS. It cannot create a pinned directory again.
func (p *PinnedFS) MkdirAll(path string, permissions os.FileMode) error {
	err := setErrorPath(p.FS.MkdirAll(p.resolvePath(path), permissions), path)
	if err == nil && slices.Contains(p.subdirectories, path) {
		return p.pinDirectory(path)
	}
	return err
}

// List implements vfs.FS.
func (p *PinnedFS) List(path string) ([]string, error) { return callResolved(p, path, p.FS.List) }

// Stat implements vfs.FS.
func (p *PinnedFS) Stat(path string) (vfs.FileInfo, error) { return callResolved(p, path, p.FS.Stat) }

// GetDiskUsage implements vfs.FS. It fails for a file system without a size, such as an unlimited tmpfs, which would seem full.
func (p *PinnedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := callResolved(p, path, p.FS.GetDiskUsage)
	if err == nil && usage.TotalBytes == 0 {
		err = &fs.PathError{Op: "statfs", Path: path, Err: errors.ErrUnsupported}
	}
	return usage, err
}

// namedFile reports errors under its unresolved path.
type namedFile struct {
	vfs.File
	path string
}

func (f *namedFile) setResultPath(count int, err error) (int, error) {
	return count, setErrorPath(err, f.path)
}

func (f *namedFile) Read(data []byte) (int, error) { return f.setResultPath(f.File.Read(data)) }

func (f *namedFile) Write(data []byte) (int, error) { return f.setResultPath(f.File.Write(data)) }

func (f *namedFile) ReadAt(data []byte, offset int64) (int, error) {
	return f.setResultPath(f.File.ReadAt(data, offset))
}

func (f *namedFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.setResultPath(f.File.WriteAt(data, offset))
}

func (f *namedFile) Sync() error { return setErrorPath(f.File.Sync(), f.path) }

// watchedFile confirms no write that a restart would not find.
type watchedFile struct {
	vfs.File
	fileSystem *PinnedFS
	opened     *openPath
}

func (f *watchedFile) SyncData() error {
	if err := f.File.SyncData(); err != nil {
		return err
	}
	return f.fileSystem.checkPath(f.opened)
}

func (f *watchedFile) Close() error {
	f.fileSystem.unwatchPath(f.opened)
	return f.File.Close()
}
