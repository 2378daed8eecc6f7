package objectstore

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

type directoryStore struct {
	fileSystem vfs.FS
	root       string
	// syncedDirectories has the directories whose own entries this store has made durable.
	syncedDirectories *sync.Map
}

// NewDirectory returns a store with one file for each object below root. Put creates the directories.
func NewDirectory(fileSystem vfs.FS, root string) Store {
	return directoryStore{fileSystem, root, new(sync.Map)}
}

func (d directoryStore) getPath(name string) string { return d.fileSystem.PathJoin(d.root, name) }

func (d directoryStore) Put(_ context.Context, name string, data []byte) error {
	filePath := d.getPath(name)
	// An abandoned write of the same name may continue at any time, and must not rename this one's unfinished file.
	temporaryPath := filePath + "." + rand.Text() + durable.TemporarySuffix
	directory, err := path.Dir(name), fs.ErrNotExist
	// A directory that exists may be that of a process which has not synced its parent.
	if _, isSynced := d.syncedDirectories.Load(directory); isSynced {
		err = durable.ReplaceFileThrough(d.fileSystem, temporaryPath, filePath, data)
	}
	if errors.Is(err, fs.ErrNotExist) {
		d.syncedDirectories.Delete(directory)
		if err = durable.CreateDirectory(d.fileSystem, d.fileSystem.PathDir(filePath)); err == nil {
			d.syncedDirectories.Store(directory, true)
			err = durable.ReplaceFileThrough(d.fileSystem, temporaryPath, filePath, data)
		}
	}
	if err != nil {
		_ = d.fileSystem.Remove(temporaryPath) // Retries would otherwise keep a full disk full.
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

func (d directoryStore) GetSizes(ctx context.Context, names []string) (map[string]int64, error) {
	entries, err := d.statFiles(ctx, names)
	return indexSizes(entries), err
}

func (d directoryStore) List(ctx context.Context, directory, startAfter string) ([]Entry, error) {
	fileNames, err := d.fileSystem.List(d.getPath(directory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, wrapError("list", directory, err)
	}
	var names []string
	for _, fileName := range fileNames {
		if name := path.Join(directory, fileName); name > startAfter {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return d.statFiles(ctx, names)
}

// statFiles omits the names that do not exist.
func (d directoryStore) statFiles(ctx context.Context, names []string) (entries []Entry, _ error) {
	for _, name := range names {
		if ctx.Err() != nil {
			return nil, ctx.Err()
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

// Delete also syncs before the removals, because the caller may rely on a listed object whose Put has not synced it yet.
func (d directoryStore) Delete(ctx context.Context, names []string) error {
	if err := d.syncDirectories(names); err != nil {
		return err
	}
	for _, name := range names {
		err := ctx.Err()
		if err == nil {
			err = d.fileSystem.Remove(d.getPath(name))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return wrapError("delete", name, err)
		}
	}
	return d.syncDirectories(names)
}

// syncDirectories syncs those directories of names that exist.
func (d directoryStore) syncDirectories(names []string) error {
	var directories []string
	for _, name := range names {
		if directory := path.Dir(name); !slices.Contains(directories, directory) {
			directories = append(directories, directory)
		}
	}
	for _, directory := range directories {
		if err := durable.SyncDirectory(d.fileSystem, d.getPath(directory)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return wrapError("sync", directory, err)
		}
	}
	return nil
}
