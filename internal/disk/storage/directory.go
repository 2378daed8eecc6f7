package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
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
	fs        vfs.FS
	logger    *slog.Logger
	reclaimer *reclaimer

	// freeMutex serializes freeSpace, and freeCount counts its successes, so that
	// writes which find the disk full together delete only one retired store.
	freeMutex sync.Mutex
	freeCount atomic.Uint64

	mutex          sync.Mutex
	preparedParent map[string]bool
	lastID         uint64
}

func newDirectoryManager(fileSystem vfs.FS, logger *slog.Logger, isSynchronous bool) *directoryManager {
	return &directoryManager{
		fs: fileSystem, logger: logger, preparedParent: map[string]bool{},
		reclaimer: &reclaimer{fs: fileSystem, logger: logger, isSynchronous: isSynchronous},
	}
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
// makes the directory and what it lists durable: an earlier process or an
// operation that failed may not have.
func (m *directoryManager) ensureDirectory(directory string, build func(temporary string) error) error {
	exists, err := m.recoverDirectory(directory)
	if err != nil {
		return err
	}
	if !exists {
		return m.buildDirectory(directory, build)
	}
	if err := m.syncParent(directory); err != nil {
		return err
	}
	return classifyReadError(directory, durable.SyncDirectory(m.fs, directory))
}

// syncParent makes the presence or absence of directory durable. Whatever finds
// its work already done calls it, because the sync after that rename may have failed.
func (m *directoryManager) syncParent(directory string) error {
	return durable.SyncDirectory(m.fs, m.fs.PathDir(directory))
}

// renameDirectory durably renames a directory within its parent.
func (m *directoryManager) renameDirectory(oldPath, newPath string) error {
	if err := m.retryWhileFull(newPath, func() error { return m.fs.Rename(oldPath, newPath) }); err != nil {
		return err
	}
	return m.syncParent(newPath)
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
			m.reclaimer.removeDirectory(m.fs.PathJoin(parent, name))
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
	return temporary, m.retryWhileFull(directory, func() error { return m.fs.MkdirAll(temporary, 0o700) })
}

// buildDirectory replaces directory with what build writes and syncs in a temporary directory.
func (m *directoryManager) buildDirectory(directory string, build func(temporary string) error) error {
	temporary, err := m.createTemporary(directory)
	if err != nil {
		return err
	}
	if err := build(temporary); err != nil {
		m.reclaimer.removeDirectory(temporary)
		return err
	}
	return m.replaceDirectory(directory, temporary)
}

// replaceDirectory durably replaces directory with temporary, whose contents are synced.
// It leaves no temporary directory.
func (m *directoryManager) replaceDirectory(directory, temporary string) (err error) {
	defer func() {
		if err != nil {
			m.reclaimer.removeDirectory(temporary)
		}
	}()
	exists, err := m.recoverDirectory(directory)
	if err != nil {
		return err
	}
	if !exists {
		return m.renameDirectory(temporary, directory)
	}
	if err := m.renameDirectory(temporary, directory+replacementSuffix); err != nil {
		return err
	}
	return m.finishReplacement(directory)
}

func (m *directoryManager) finishReplacement(directory string) error {
	if err := m.discardDirectory(directory); err != nil {
		return err
	}
	return m.renameDirectory(directory+replacementSuffix, directory)
}

func (m *directoryManager) Destroy(directory string) error {
	exists, err := m.recoverDirectory(directory)
	if err != nil {
		return err
	}
	if !exists {
		return m.syncParent(directory)
	}
	return m.discardDirectory(directory)
}

func (m *directoryManager) discardDirectory(directory string) error {
	if exists, err := checkExists(m.fs, directory); err != nil || !exists {
		return err
	}
	temporary := m.allocateTemporaryPath(directory)
	// No file is deleted before the rename is durable, or a power loss could leave half a store.
	if err := m.renameDirectory(directory, temporary); err != nil {
		return err
	}
	m.reclaimer.removeDirectory(temporary)
	return nil
}

func checkExists(fileSystem vfs.FS, path string) (bool, error) {
	_, err := fileSystem.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, classifyReadError(path, err)
}

// listDirectory returns the names in sorted order, which keeps simulations deterministic.
func listDirectory(fileSystem vfs.FS, directory string) ([]string, error) {
	names, err := fileSystem.List(directory)
	slices.Sort(names)
	return names, err
}
