package cli_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/tools/cli"
)

func (s shell) importCoupons(count int) {
	var file strings.Builder
	file.WriteString("coupon_code\n")
	for index := range count {
		fmt.Fprintf(&file, "CODE-%d\n", index)
	}
	s.runWithInput(0, file.String(), "import coupons -")
}

// restoreFromPipe runs `restore -` on an input that cannot seek.
func (s shell) restoreFromPipe(expectedStatus int, backup string) (output string) {
	var buffer bytes.Buffer
	pipe := io.MultiReader(strings.NewReader(backup))
	status := cli.Run(s.t.Context(), []string{"restore", "-", "--address", s.address}, pipe, &buffer, &buffer)
	require.Equal(s.t, expectedStatus, status, buffer.String())
	return buffer.String()
}

func TestBackupAndRestoreThroughPipes(t *testing.T) {
	source, target := newShellOnNewCluster(t), newShellOnNewCluster(t)
	source.importCoupons(12_000) // More than two batches.
	result := source.run(0, "backup -")
	require.Contains(t, result.stderr, "wrote 12000 rows")
	backup := result.stdout

	// A damaged snapshot_ts must not claim the cluster for another backup.
	const snapshotOffset = 19
	damaged := []byte(backup)
	damaged[snapshotOffset] ^= 1
	require.Contains(t, target.restoreFromPipe(1, string(damaged)), "nothing was restored")

	for _, length := range []int{len(backup) / 2, len(backup) - 1} {
		require.Contains(t, target.restoreFromPipe(1, backup[:length]), "the restore is incomplete")
		require.Contains(t, target.run(1, "export coupons").stderr, "a restore is in progress")
	}
	require.Contains(t, target.restoreFromPipe(0, backup), "restored 12000 rows")
	require.Equal(t, sortLines(source.run(0, "export coupons").stdout), sortLines(target.run(0, "export coupons").stdout))
}

func TestHangupLeavesNoPartialFile(t *testing.T) {
	source := newShellOnNewCluster(t)
	source.importCoupons(100_000)
	binary, err := buildBinary()
	require.NoError(t, err)
	// The test may run with SIGHUP ignored, which a child inherits. It does not inherit a handler.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	for _, args := range [][]string{{"backup"}, {"export", "coupons", "--output"}} {
		directory := t.TempDir()
		args = append(args, filepath.Join(directory, "output"), "--concurrency=1", "--address", source.address)
		command := exec.CommandContext(t.Context(), binary, args...)
		require.NoError(t, command.Start())
		countFiles := func() int {
			entries, _ := os.ReadDir(directory)
			return len(entries)
		}
		require.Eventually(t, func() bool { return countFiles() > 0 }, time.Minute, 100*time.Microsecond)
		require.NoError(t, command.Process.Signal(syscall.SIGHUP))
		if command.Wait() == nil { // The command has finished before the signal.
			require.NoError(t, os.Remove(filepath.Join(directory, "output")))
		}
		require.Zero(t, countFiles(), args)
	}
}
