package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/durable"
)

const (
	// temporarySuffix marks a file or directory that a restart deletes.
	temporarySuffix = ".tmp"
	// replacementSuffix marks a complete store that is about to replace the
	// directory of the same name. A restart finishes the replacement.
	replacementSuffix = ".new"
)

// directoryManager creates, replaces and deletes store directories atomically.
type directoryManager struct {
	fs vfs.FS
	// removeTemporary deletes a temporary directory, possibly in the background.
	removeTemporary func(path string)

	mutex          sync.Mutex
	preparedParent map[string]bool
	lastID         uint64
}

func newDirectoryManager(fileSystem vfs.FS, removeTemporary func(path string)) *directoryManager {
	return &directoryManager{fs: fileSystem, removeTemporary: removeTemporary, preparedParent: map[string]bool{}}
}

// recoverDirectory finishes an interrupted replacement of directory, and
// reports whether the directory exists.
func (m *directoryManager) recoverDirectory(directory string) (bool, error) {
	if err := m.prepareParent(m.fs.PathDir(directory)); err != nil {
		return false, err
	}
	isPending, err := checkExists(m.fs, directory+replacementSuffix)
	if err != nil {
		return false, err
	}
	if isPending {
		return true, m.finishReplacement(directory)
	}
	return checkExists(m.fs, directory)
}

// ensureDirectory calls build to create directory if it does not exist, and
// makes what the directory lists durable: an earlier process may not have.
func (m *directoryManager) ensureDirectory(directory string, build func(temporary string) error) error {
	exists, err := m.recoverDirectory(directory)
	if err != nil {
		return err
	}
	if !exists {
		return m.buildDirectory(directory, build)
	}
	return durable.SyncDirectory(m.fs, directory)
}

// prepareParent creates parent and, on its first use, deletes the temporary
// directories that an earlier process left in it.
func (m *directoryManager) prepareParent(parent string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.preparedParent[parent] {
		return nil
	}
	if err := durable.CreateDirectory(m.fs, parent); err != nil {
		return err
	}
	names, err := listDirectory(m.fs, parent)
	if err != nil {
		return err
	}
	for _, name := range names {
		var id uint64
		if _, err := fmt.Sscanf(name, "store-%d"+temporarySuffix, &id); err == nil && strings.HasSuffix(name, temporarySuffix) {
			m.lastID = max(m.lastID, id)
			m.removeTemporary(m.fs.PathJoin(parent, name))
		}
	}
	m.preparedParent[parent] = true
	return nil
}

func (m *directoryManager) allocateTemporaryPath(directory string) string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lastID++
	return m.fs.PathJoin(m.fs.PathDir(directory), fmt.Sprintf("store-%d%s", m.lastID, temporarySuffix))
}

// createTemporary returns an empty directory in which to build the replacement of directory.
func (m *directoryManager) createTemporary(directory string) (string, error) {
	if err := m.prepareParent(m.fs.PathDir(directory)); err != nil {
		return "", err
	}
	temporary := m.allocateTemporaryPath(directory)
	return temporary, m.fs.MkdirAll(temporary, 0o700)
}

// buildDirectory replaces directory with what build writes and syncs in a temporary directory.
func (m *directoryManager) buildDirectory(directory string, build func(temporary string) error) error {
	temporary, err := m.createTemporary(directory)
	if err != nil {
		return err
	}
	if err := build(temporary); err != nil {
		m.removeTemporary(temporary)
		return err
	}
	return m.replaceDirectory(directory, temporary)
}

// replaceDirectory durably replaces directory with temporary, whose contents are synced.
func (m *directoryManager) replaceDirectory(directory, temporary string) error {
	exists, err := m.recoverDirectory(directory)
	if err != nil {
		return err
	}
	if !exists {
		return durable.Rename(m.fs, temporary, directory)
	}
	if err := durable.Rename(m.fs, temporary, directory+replacementSuffix); err != nil {
		return err
	}
	return m.finishReplacement(directory)
}

func (m *directoryManager) finishReplacement(directory string) error {
	if err := m.discardDirectory(directory); err != nil {
		return err
	}
	return durable.Rename(m.fs, directory+replacementSuffix, directory)
}

// Destroy durably deletes directory, which need not exist.
func (m *directoryManager) Destroy(directory string) error {
	if _, err := m.recoverDirectory(directory); err != nil {
		return err
	}
	return m.discardDirectory(directory)
}

func (m *directoryManager) discardDirectory(directory string) error {
	if exists, err := checkExists(m.fs, directory); err != nil || !exists {
		return err
	}
	temporary := m.allocateTemporaryPath(directory)
	if err := durable.Rename(m.fs, directory, temporary); err != nil {
		return err
	}
	m.removeTemporary(temporary)
	return nil
}

func checkExists(fileSystem vfs.FS, path string) (bool, error) {
	_, err := fileSystem.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// listDirectory returns the names in sorted order, which keeps simulations deterministic.
func listDirectory(fileSystem vfs.FS, directory string) ([]string, error) {
	names, err := fileSystem.List(directory)
	slices.Sort(names)
	return names, err
}

// markMissingAsCorrupt converts the error of opening a file that must exist.
func markMissingAsCorrupt(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: a file is missing: %s", ErrCorrupt, err.Error())
	}
	return err
}
