package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

// writeFileAtomically makes path, durably, hold all that write produces. After an error or a crash,
// path is unchanged.
func writeFileAtomically(path string, write func(io.Writer) error) error {
	return publishFile(path, write, os.Rename)
}

// renameWithoutReplacing fails with fs.ErrExist if newPath exists.
func renameWithoutReplacing(oldPath, newPath string) error {
	if err := os.Link(oldPath, newPath); err == nil {
		return os.Remove(oldPath)
	}
	// Some file systems have no hard links. An empty file then reserves the name.
	reservation, err := os.OpenFile(newPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(reservation.Close(), os.Rename(oldPath, newPath))
}

// publishFile is writeFileAtomically with the function that gives the temporary file its name.
func publishFile(path string, write func(io.Writer) error, rename func(oldPath, newPath string) error) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s exists and is not a regular file", path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := write(file); err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := rename(file.Name(), path); err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, filepath.Dir(path))
}

// cancelOnHangup makes SIGHUP cancel the context of cmd until stop is called, so that publishFile can remove its
// temporary file. A closed terminal may send several. A process that ignores SIGHUP, as under nohup, continues.
func cancelOnHangup(cmd *cobra.Command) (stop func()) {
	if signal.Ignored(syscall.SIGHUP) {
		return func() {}
	}
	ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGHUP)
	cmd.SetContext(ctx)
	return stop
}
