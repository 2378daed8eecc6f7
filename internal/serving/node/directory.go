package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

const linkProbeFile = "link-probe"

// Directory is a data directory on a real disk. A simulation has none.
type Directory struct {
	// FS is the value for Config.FS and for the engine. The caller closes it after both.
	FS         *durable.PinnedFS
	path       string
	onDetached func(error)
}

// OpenDirectory creates the data directory at path if necessary, and pins it. onFatal
// reports that it, or a file that a restart needs, is no longer at its path. It must not block.
func OpenDirectory(path string, onFatal func(error)) (*Directory, error) {
	onDetached := func(err error) { onFatal(explainRefusal(path, err)) }
	logPath, storesPath := filepath.Join(path, hostDirectory, "log"), filepath.Join(path, hostDirectory, "stores")
	fileSystem, err := durable.PinDirectory(path, []string{logPath, storesPath}, onDetached)
	if err != nil {
		return nil, explainRefusal(path, err)
	}
	probeDirectory := path
	if _, err := fileSystem.Stat(storesPath); err == nil {
		probeDirectory = storesPath
	}
	if err := checkHardLinks(fileSystem, probeDirectory); err != nil {
		return nil, errors.Join(explainRefusal(path, err), fileSystem.Close())
	}
	return &Directory{fileSystem, path, onDetached}, nil
}

// checkHardLinks refuses a file system on which no split could apply. Other failures,
// such as a full disk, say nothing about links, and do not prevent a start.
func checkHardLinks(fileSystem vfs.FS, directory string) error {
	source := fileSystem.PathJoin(directory, linkProbeFile+durable.TemporarySuffix)
	target := source + durable.TemporarySuffix
	var linkErr error
	if file, err := fileSystem.Create(source, vfs.WriteCategoryUnspecified); err == nil {
		linkErr = fileSystem.Link(source, target)
		_ = errors.Join(file.Close(), fileSystem.Remove(source), fileSystem.Remove(target))
	}
	if errors.Is(linkErr, syscall.EPERM) || errors.Is(linkErr, syscall.EMLINK) || errors.Is(linkErr, errors.ErrUnsupported) {
		return fmt.Errorf("%w: %w", errNoHardLinks, linkErr)
	}
	return nil
}

// WatchFiles checks the directory at each of ticks, until ctx ends.
func (d *Directory) WatchFiles(ctx context.Context, ticks <-chan time.Time) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			d.checkFiles()
		}
	}
}

func (d *Directory) checkFiles() {
	if d.FS.CheckAttached() != nil {
		return
	}
	// Each save replaces this file, so only its existence is constant.
	path := filepath.Join(d.path, identityFile)
	if _, err := d.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
		d.onDetached(fmt.Errorf("%s %w", path, durable.ErrDetached))
	}
}
