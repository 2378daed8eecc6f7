package objectstore

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

type directoryStore struct {
	fileSystem vfs.FS
	root       string
}

// NewDirectory returns a store with one file for each object below root. Put creates the directories.
func NewDirectory(fileSystem vfs.FS, root string) Store { return directoryStore{fileSystem, root} }

func (d directoryStore) getPath(name string) string { return d.fileSystem.PathJoin(d.root, name) }

func (d directoryStore) Put(_ context.Context, name string, data []byte) error {
	filePath := d.getPath(name)
	err := durable.ReplaceFile(d.fileSystem, filePath, data)
	if errors.Is(err, fs.ErrNotExist) {
		if err = durable.CreateDirectory(d.fileSystem, d.fileSystem.PathDir(filePath)); err == nil {
			err = durable.ReplaceFile(d.fileSystem, filePath, data)
		}
	}
	if err != nil {
		_ = d.fileSystem.Remove(filePath + durable.TemporarySuffix) // Retries would otherwise keep a full disk full.
	}
	return wrapError("write", name, err)
}

func (d directoryStore) Get(ctx context.Context, names ...string) ([][]byte, error) {
	contents := make([][]byte, len(names))
	for index, name := range names {
		err := ctx.Err()
		if err == nil {
			contents[index], err = d.readFile(name)
		}
		if errors.Is(err, fs.ErrNotExist) {
			err = ErrNotFound
		}
		if err != nil {
			return nil, wrapError("read", name, err)
		}
	}
	return contents, nil
}

func (d directoryStore) readFile(name string) ([]byte, error) {
	file, err := d.fileSystem.Open(d.getPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	contents := make([]byte, info.Size())
	_, err = io.ReadFull(file, contents)
	return contents, err
}

func (d directoryStore) List(_ context.Context, directory, startAfter string) (entries []Entry, err error) {
	fileNames, err := d.fileSystem.List(d.getPath(directory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, wrapError("list", directory, err)
	}
	slices.Sort(fileNames)
	for _, fileName := range fileNames {
		name := path.Join(directory, fileName)
		if name <= startAfter {
			continue
		}
		switch info, err := d.fileSystem.Stat(d.getPath(name)); {
		case err == nil:
			entries = append(entries, Entry{name, info.Size()})
		case !errors.Is(err, fs.ErrNotExist):
			return nil, wrapError("list", name, err)
		}
	}
	return entries, nil
}

func (d directoryStore) Delete(ctx context.Context, names []string) error {
	var directories []string
	for _, name := range names {
		err := ctx.Err()
		if err == nil {
			err = d.fileSystem.Remove(d.getPath(name))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return wrapError("delete", name, err)
		}
		if directory := path.Dir(name); err == nil && !slices.Contains(directories, directory) {
			directories = append(directories, directory)
		}
	}
	for _, directory := range directories {
		if err := durable.SyncDirectory(d.fileSystem, d.getPath(directory)); err != nil {
			return wrapError("sync", directory, err)
		}
	}
	return nil
}
