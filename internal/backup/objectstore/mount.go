package objectstore

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// mountedStore is a directory of the operating system, whose mount may block, or change between two system calls.
type mountedStore struct {
	runner            requestRunner
	root              string
	syncedDirectories *sync.Map
}

// runInDirectory runs one request, in the directory that ctx has pinned, if any. Its errors name the object.
func runInDirectory[Result any](
	ctx context.Context, m mountedStore, operation, name string,
	request func(context.Context, directoryStore, progressFunc) (Result, error),
) (Result, error) {
	result, err := runRequest(ctx, m.runner, func(ctx context.Context, onProgress progressFunc) (result Result, err error) {
		root, release, err := acquireRoot(ctx, m.root)
		if err != nil {
			return result, wrapError(operation, name, err)
		}
		defer release()
		result, err = request(ctx, directoryStore{observedFS{vfs.Default, onProgress}, root, m.syncedDirectories}, onProgress)
		if err != nil && root != m.root {
			err = pinnedPathError{err, root, m.root}
		}
		return result, err
	})
	if errors.Is(err, ErrTimeout) {
		err = wrapError(operation, name, err)
	}
	return result, err
}

// pinnedPathError names the user's path in place of a descriptor's.
type pinnedPathError struct {
	error
	descriptorPath, path string
}

func (e pinnedPathError) Error() string {
	return strings.ReplaceAll(e.error.Error(), e.descriptorPath, e.path)
}

func (e pinnedPathError) Unwrap() error { return e.error }

func (m mountedStore) Put(ctx context.Context, name string, data []byte) error {
	if !strings.Contains(name, "/") {
		ctx = removePin(ctx) // It starts the store, and syncs the ancestors of the root, which a descriptor's path hides.
	}
	_, err := runInDirectory(ctx, m, "write", name, func(ctx context.Context, d directoryStore, onProgress progressFunc) (struct{}, error) {
		onProgress(int64(len(data)))
		return struct{}{}, d.Put(ctx, name, data)
	})
	return err
}

func (m mountedStore) Get(ctx context.Context, names ...string) ([][]byte, error) {
	contents := make([][]byte, 0, len(names))
	for _, name := range names {
		content, err := runInDirectory(ctx, m, "read", name, func(ctx context.Context, d directoryStore, _ progressFunc) ([][]byte, error) {
			return d.Get(ctx, name)
		})
		if err != nil {
			return nil, err
		}
		contents = append(contents, content...)
	}
	return contents, nil
}

func (m mountedStore) GetSizes(ctx context.Context, names []string) (map[string]int64, error) {
	return runInDirectory(ctx, m, "list", "objects", func(ctx context.Context, d directoryStore, _ progressFunc) (map[string]int64, error) {
		return d.GetSizes(ctx, names)
	})
}

func (m mountedStore) List(ctx context.Context, directory, startAfter string) ([]Entry, error) {
	entries, err := runInDirectory(ctx, m, "list", directory, func(ctx context.Context, d directoryStore, _ progressFunc) ([]Entry, error) {
		return d.List(ctx, directory, startAfter)
	})
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	}
	return entries, err
}

func (m mountedStore) Delete(ctx context.Context, names []string) error {
	_, err := runInDirectory(ctx, m, "delete", "objects", func(ctx context.Context, d directoryStore, _ progressFunc) (struct{}, error) {
		return struct{}{}, d.Delete(ctx, names)
	})
	return err
}

// observedFS reports the steps of the requests whose duration depends on the size of a directory or a file.
type observedFS struct {
	vfs.FS
	onProgress progressFunc
}

func (o observedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := o.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	o.onProgress(info.Size())
	return file, nil
}

func (o observedFS) Stat(path string) (vfs.FileInfo, error) {
	defer o.onProgress(0)
	return o.FS.Stat(path)
}

func (o observedFS) Remove(path string) error {
	defer o.onProgress(0)
	return o.FS.Remove(path)
}

func (o observedFS) List(path string) (names []string, _ error) {
	const pageSize = 1000
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	for {
		page, err := directory.Readdirnames(pageSize)
		if errors.Is(err, io.EOF) {
			return names, nil
		} else if err != nil {
			return nil, err
		}
		names = append(names, page...)
		o.onProgress(0)
	}
}
