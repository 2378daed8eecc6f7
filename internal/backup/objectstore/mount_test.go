package objectstore

import (
	"context"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const shortTimeout = 50 * time.Millisecond

// A rename changes what a path names, as an unmount does.
func TestPinnedWriteReachesTheDirectoryOfTheEarlierRead(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux resolves a path from a descriptor")
	}
	root, volume := filepath.Join(t.TempDir(), "mount"), filepath.Join(t.TempDir(), "volume")
	store := openStore(t, "file://"+root)
	require.NoError(t, store.Put(t.Context(), "header", []byte("header")))
	ctx, release := Pin(t.Context())
	defer release()
	_, err := store.Get(ctx, "header")
	require.NoError(t, err)

	require.NoError(t, os.Rename(root, volume))
	require.NoError(t, store.Put(ctx, "data/1", []byte("object")))
	require.FileExists(t, filepath.Join(volume, "data/1"))
	laterContext, releaseLater := Pin(t.Context())
	defer releaseLater()
	require.ErrorIs(t, store.Put(laterContext, "data/2", []byte("object")), ErrNotFound)
	require.NoDirExists(t, root)
	require.ErrorContains(t, store.Put(ctx, "header/3", nil), filepath.Join(root, "header"))
}

// open(2) of a FIFO blocks, as every call on a hard NFS mount without its server does.
func TestBlockedSystemCallsAreAbandonedAndBounded(t *testing.T) {
	root := t.TempDir()
	fifoPath := filepath.Join(root, "blocked")
	require.NoError(t, syscall.Mkfifo(fifoPath, 0o600))
	store := openStore(t, "file://"+root).(mountedStore)
	require.NoError(t, store.Put(t.Context(), "header", []byte("header")))

	ctx, cancel := context.WithTimeout(t.Context(), shortTimeout)
	defer cancel()
	_, err := store.Get(ctx, "blocked")
	require.ErrorIs(t, err, context.DeadlineExceeded)
	timedStore := store
	timedStore.runner.timeout = shortTimeout
	for range maxBlockedCount {
		_, err = timedStore.Get(t.Context(), "blocked")
		require.ErrorIs(t, err, ErrTimeout)
		require.ErrorContains(t, err, "read blocked")
	}
	isReadable := func() bool {
		_, err = openStore(t, "file://"+root).Get(t.Context(), "header")
		return err == nil
	}
	require.Eventually(t, func() bool { return !isReadable() }, time.Minute, shortTimeout)
	require.ErrorContains(t, err, "still blocked")

	writer, err := os.OpenFile(fifoPath, os.O_RDWR, 0)
	require.NoError(t, err)
	defer writer.Close()
	require.Eventually(t, isReadable, time.Minute, shortTimeout)
}
