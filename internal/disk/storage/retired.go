package storage

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
)

// retiredPattern matches the name of a retired store, and captures its former name.
var retiredPattern = regexp.MustCompile(`^(.+)\.retired-\d+$`)

// retiredStore is a directory that Retire has renamed.
type retiredStore struct {
	path, formerPath string
}

func (m *directoryManager) Retire(directory string) error {
	exists, err := m.recoverDirectory(directory)
	if err != nil {
		return err
	}
	if !exists {
		return m.syncParent(directory)
	}
	// An earlier store of the same directory may hold more data, so it is kept too.
	for number := 1; ; number++ {
		path := fmt.Sprintf("%s.retired-%d", directory, number)
		if exists, err = checkExists(m.fs, path); err != nil {
			return err
		} else if !exists {
			return m.renameDirectory(directory, path)
		}
	}
}

func (m *directoryManager) ListRetired(parent string) (directories []string, err error) {
	stores, err := m.findRetired(parent)
	for _, store := range stores {
		directories = append(directories, store.formerPath)
	}
	return slices.Compact(directories), err
}

func (m *directoryManager) DestroyRetired(directory string) error {
	stores, err := m.findRetired(m.fs.PathDir(directory))
	for _, store := range stores {
		if m.fs.PathBase(store.formerPath) == m.fs.PathBase(directory) {
			err = errors.Join(err, m.discardDirectory(store.path))
		}
	}
	return errors.Join(err, m.syncParent(directory))
}

// evictRetired deletes one retired store beside directory, at once and without
// needing space itself, and reports whether there was one.
func (m *directoryManager) evictRetired(directory string) bool {
	stores, err := m.findRetired(m.fs.PathDir(directory))
	m.reclaimer.logFailure(err)
	for _, store := range stores {
		m.logger.Warn("the disk is full; deleting a retired store to free its space", "retired_store", store.path, "writing_directory", directory)
		if err = m.fs.RemoveAll(store.path); err == nil {
			return true
		}
		m.reclaimer.logFailure(err)
	}
	return false
}

func (m *directoryManager) findRetired(parent string) (stores []retiredStore, err error) {
	if err := m.prepareParent(parent); err != nil {
		return nil, err
	}
	names, err := listDirectory(m.fs, parent)
	for _, name := range names {
		if match := retiredPattern.FindStringSubmatch(name); match != nil {
			stores = append(stores, retiredStore{m.fs.PathJoin(parent, name), m.fs.PathJoin(parent, match[1])})
		}
	}
	return stores, err
}
