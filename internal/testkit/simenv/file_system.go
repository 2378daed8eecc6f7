package simenv

import (
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// diskCapacity is the size that GetDiskUsage reports.
const diskCapacity = 1 << 40

// fileSystem implements vfs.FS on a Disk. Relative paths start at the root.
type fileSystem struct {
	disk    *Disk
	process *Process // Nil if no faults apply.
}

func (f *fileSystem) countOperation() {
	if f.process != nil {
		f.process.countDiskOperation()
	}
}

func (f *fileSystem) isFull() bool { return f.process != nil && f.process.host.isDiskFull }

func (f *fileSystem) drawReadFailure() bool {
	if f.process == nil {
		return false
	}
	host := f.process.host
	return host.simulator.now < host.readFailureEndTime && host.simulator.DrawBool(host.readFailureRate)
}

func newPathError(operation, name string, err error) error {
	return &fs.PathError{Op: operation, Path: name, Err: err}
}

func splitPath(name string) []string {
	return strings.FieldsFunc(path.Clean("/"+name), func(character rune) bool { return character == '/' })
}

// findEntry returns the entry of name, whose directory must exist. Its target is nil if it is absent.
func (f *fileSystem) findEntry(operation, name string) (entryChange, error) {
	components := splitPath(name)
	if len(components) == 0 {
		return entryChange{}, newPathError(operation, name, syscall.EINVAL)
	}
	directory, base := f.disk.findInode(components[:len(components)-1]), components[len(components)-1]
	if directory == nil || !directory.isDirectory() {
		return entryChange{}, newPathError(operation, name, syscall.ENOENT)
	}
	return entryChange{directory, base, directory.entries[base]}, nil
}

func (f *fileSystem) findExistingEntry(operation, name string) (entryChange, error) {
	entry, err := f.findEntry(operation, name)
	if err == nil && entry.target == nil {
		err = newPathError(operation, name, syscall.ENOENT)
	}
	return entry, err
}

func (f *fileSystem) changeEntries(changes ...entryChange) {
	f.countOperation()
	f.disk.changeEntries(changes...)
}

func (f *fileSystem) openFile(name string, isWritable bool) (vfs.File, error) {
	target := f.disk.findInode(splitPath(name))
	if target == nil {
		return nil, newPathError("open", name, syscall.ENOENT)
	}
	return &file{fileSystem: f, inode: target, name: name, isWritable: isWritable}, nil
}

func (f *fileSystem) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	entry, err := f.findEntry("create", name)
	if err != nil {
		return nil, err
	}
	if f.isFull() {
		return nil, newPathError("create", name, syscall.ENOSPC)
	}
	entry.target = &inode{}
	f.changeEntries(entry)
	return f.openFile(name, true)
}

func (f *fileSystem) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(name, false)
}

func (f *fileSystem) OpenDir(name string) (vfs.File, error) { return f.openFile(name, false) }

func (f *fileSystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if f.disk.findInode(splitPath(name)) == nil {
		return f.Create(name, category)
	}
	return f.openFile(name, true)
}

func (f *fileSystem) ReuseForWrite(oldName, newName string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return f.openFile(newName, true)
}

func (f *fileSystem) findEntryPair(operation, oldName, newName string) (source, destination entryChange, err error) {
	if source, err = f.findExistingEntry(operation, oldName); err == nil {
		destination, err = f.findEntry(operation, newName)
	}
	return source, destination, err
}

func (f *fileSystem) Link(oldName, newName string) error {
	source, destination, err := f.findEntryPair("link", oldName, newName)
	if err != nil {
		return err
	}
	if destination.target != nil {
		return newPathError("link", newName, syscall.EEXIST)
	}
	destination.target = source.target
	f.changeEntries(destination)
	return nil
}

func (f *fileSystem) Rename(oldName, newName string) error {
	source, destination, err := f.findEntryPair("rename", oldName, newName)
	if err != nil {
		return err
	}
	// os.Rename refuses to replace even an empty directory.
	if destination.target != nil && destination.target.isDirectory() {
		return newPathError("rename", newName, syscall.EEXIST)
	}
	source.target, destination.target = nil, source.target
	f.changeEntries(source, destination)
	return nil
}

func (f *fileSystem) Remove(name string) error {
	entry, err := f.findExistingEntry("remove", name)
	if err != nil {
		return err
	}
	if len(entry.target.entries) > 0 {
		return newPathError("remove", name, syscall.ENOTEMPTY)
	}
	entry.target = nil
	f.changeEntries(entry)
	return nil
}

// RemoveAll removes one entry at a time, so a crash can interrupt it.
func (f *fileSystem) RemoveAll(name string) error {
	target := f.disk.findInode(splitPath(name))
	if target == nil {
		return nil
	}
	for _, child := range slices.Sorted(maps.Keys(target.entries)) {
		if err := f.RemoveAll(path.Join(name, child)); err != nil {
			return err
		}
	}
	return f.Remove(name)
}

func (f *fileSystem) MkdirAll(name string, _ fs.FileMode) error {
	directory := f.disk.root
	for _, component := range splitPath(name) {
		if directory.entries[component] == nil {
			f.changeEntries(entryChange{directory, component, newDirectory()})
		}
		if directory = directory.entries[component]; !directory.isDirectory() {
			return newPathError("mkdir", name, syscall.ENOTDIR)
		}
	}
	return nil
}

// Lock always succeeds, since a host has one process at a time.
func (f *fileSystem) Lock(name string) (io.Closer, error) {
	return f.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
}

func (f *fileSystem) List(name string) ([]string, error) {
	directory := f.disk.findInode(splitPath(name))
	if directory == nil || !directory.isDirectory() {
		return nil, newPathError("list", name, syscall.ENOENT)
	}
	return slices.Sorted(maps.Keys(directory.entries)), nil
}

func (f *fileSystem) Stat(name string) (vfs.FileInfo, error) {
	opened, err := f.openFile(name, false)
	if err != nil {
		return nil, err
	}
	return opened.Stat()
}

func (f *fileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if f.isFull() {
		return vfs.DiskUsage{TotalBytes: diskCapacity, UsedBytes: diskCapacity}, nil
	}
	return vfs.DiskUsage{TotalBytes: diskCapacity, AvailBytes: diskCapacity}, nil
}

func (*fileSystem) PathBase(name string) string        { return path.Base(name) }
func (*fileSystem) PathJoin(elements ...string) string { return path.Join(elements...) }
func (*fileSystem) PathDir(name string) string         { return path.Dir(name) }
func (*fileSystem) Unwrap() vfs.FS                     { return nil }
