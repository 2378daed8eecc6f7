package simenv

import (
	"io"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file implements vfs.File for regular files and directories.
type file struct {
	fileSystem *fileSystem
	inode      *inode
	name       string
	offset     int64
	isWritable bool
	isClosed   bool
}

func (f *file) Close() error {
	if f.isClosed {
		return newPathError("close", f.name, fs.ErrClosed)
	}
	f.isClosed = true
	return nil
}

func (f *file) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.offset)
	f.offset += int64(count)
	if count > 0 {
		return count, nil
	}
	return 0, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.isClosed {
		return 0, newPathError("read", f.name, fs.ErrClosed)
	}
	count := f.inode.data.read(buffer, int(offset))
	if count > 0 && !f.inode.isReadable(int(offset), int(offset)+count) || f.fileSystem.drawReadFailure() {
		clear(buffer)
		return 0, newPathError("read", f.name, syscall.EIO)
	}
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	switch {
	case f.isClosed:
		return 0, newPathError("write", f.name, fs.ErrClosed)
	case !f.isWritable:
		return 0, newPathError("write", f.name, syscall.EBADF)
	case f.inode.isUnwritable:
		return 0, newPathError("write", f.name, syscall.EIO)
	case f.fileSystem.isFull() && int(offset)+len(data) > f.inode.data.size:
		return 0, newPathError("write", f.name, syscall.ENOSPC)
	}
	f.fileSystem.countOperation()
	f.inode.data.write(data, int(offset))
	f.inode.recordWrite(data, int(offset))
	return len(data), nil
}

func (f *file) Sync() error {
	if f.isClosed {
		return newPathError("sync", f.name, fs.ErrClosed)
	}
	f.fileSystem.countOperation()
	if f.inode.isDirectory() {
		f.fileSystem.disk.syncDirectory(f.inode)
	} else {
		f.inode.syncedData = f.inode.data.clone()
	}
	return nil
}

func (f *file) SyncData() error { return f.Sync() }

// SyncTo makes nothing durable, like sync_file_range.
func (*file) SyncTo(int64) (bool, error) { return false, nil }

// Preallocate leaves the size unchanged, like fallocate with FALLOC_FL_KEEP_SIZE.
func (*file) Preallocate(_, _ int64) error { return nil }
func (*file) Prefetch(_, _ int64) error    { return nil }
func (*file) Fd() uintptr                  { return vfs.InvalidFd }

func (f *file) Stat() (vfs.FileInfo, error) {
	return fileInfo{path.Base(f.name), int64(f.inode.data.size), f.inode.isDirectory()}, nil
}

type fileInfo struct {
	name        string
	size        int64
	isDirectory bool
}

func (i fileInfo) Name() string         { return i.name }
func (i fileInfo) Size() int64          { return i.size }
func (i fileInfo) IsDir() bool          { return i.isDirectory }
func (fileInfo) ModTime() time.Time     { return wallClockOrigin }
func (fileInfo) Sys() any               { return nil }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }

func (i fileInfo) Mode() fs.FileMode {
	if i.isDirectory {
		return fs.ModeDir | 0o700
	}
	return 0o600
}
