package storage

import (
	"errors"
	"syscall"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

// IsDiskFull reports whether err is a lack of space or quota.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// retryWhileFull repeats write, an idempotent change to the store in directory,
// for as long as the disk is full and space can be freed.
func (m *directoryManager) retryWhileFull(directory string, write func() error) error {
	for {
		freeCount := m.freeCount.Load()
		if err := write(); !IsDiskFull(err) || !m.freeSpace(directory, freeCount) {
			return err
		}
	}
}

// freeSpace reports whether space beside directory has been freed since
// m.freeCount was formerFreeCount. Obsolete files go first, then one retired store.
func (m *directoryManager) freeSpace(directory string, formerFreeCount uint64) bool {
	m.freeMutex.Lock()
	defer m.freeMutex.Unlock()
	if m.freeCount.Load() != formerFreeCount {
		return true
	}
	isFreed := m.reclaimer.closeQueuedFiles() || m.evictRetired(directory)
	if isFreed {
		m.freeCount.Add(1)
	}
	return isFreed
}

func (m *directoryManager) DeleteCells(directory string) error {
	names, err := listDirectory(m.fs, directory)
	for _, name := range names {
		if name != manifestName {
			err = errors.Join(err, m.fs.Remove(m.fs.PathJoin(directory, name)))
		}
	}
	m.reclaimer.closeQueuedFiles()
	return err
}

// replaceFile atomically replaces a file of the store in directory.
func (m *directoryManager) replaceFile(directory, name string, contents []byte) error {
	return m.retryWhileFull(directory, func() error { return durable.ReplaceFile(m.fs, m.fs.PathJoin(directory, name), contents) })
}
