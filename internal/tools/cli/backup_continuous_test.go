package cli_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
)

func TestContinuousBackupToADirectory(t *testing.T) {
	source, target, directory := newShellOnNewCluster(t), newShellOnNewCluster(t), t.TempDir()
	url, identityPath := "file://"+directory+"/backup", filepath.Join(directory, "key.txt")
	identity, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(identityPath, []byte(identity.String()), 0o600))
	source.importCatalog()
	require.Contains(t, source.run(0, "backup status").stdout, "no continuous backup")
	require.Contains(t, source.run(1, "backup start", "file://"+directory).stderr, `it holds "key.txt"`)
	for range 2 {
		source.run(0, "backup start", url, "--recipient", identity.Recipient().String())
	}
	require.Contains(t, source.run(1, "backup start", url).stderr, "stop it first")
	source.run(0, "order place --order-id @first --shopper-id @alice --item @lamp --amount 1 --hold-timeout 1h")
	until := source.getField("backup stop", "recoverable_until")
	require.Equal(t, until, source.getField("backup status", "recoverable_until"))
	source.run(0, "order place --order-id @second --shopper-id @alice --item @lamp --amount 1")
	source.run(0, "backup start", url)
	require.Contains(t, source.run(0, "backup stop").stdout, "stopped")
	require.Contains(t, source.run(1, "restore", url).stderr, "needs an empty cluster")

	require.Contains(t, target.run(1, "restore --until", until, url).stderr, "no identity matches")
	require.Contains(t, target.run(1, "restore --until 2020-01-01T00:00:00+02:00", url).stderr, "the backup lasts from")
	require.Contains(t, target.run(1, "restore", url+"-misspelt").stderr, "no backup can be read there")
	restored := target.run(0, "restore --until", until, url, "--identity", identityPath)
	untilTime, err := time.Parse(time.RFC3339Nano, until) // JSON keeps the trailing zeros of the milliseconds.
	require.NoError(t, err)
	require.Contains(t, restored.stdout, untilTime.Format(time.RFC3339Nano))
	require.Contains(t, restored.stderr, "1 restored holds do not expire")
	require.Contains(t, target.run(0, "export orders").stdout, "first")
	require.NotContains(t, target.run(0, "export orders").stdout, "second")
	target.run(0, "audit")
	require.Contains(t, target.run(1, "backup start", url).stderr, "it holds the backup of cluster")

	pruned := runCommand(t, "", "backup", "prune", url, "--before", time.Now().Add(time.Second).Format(time.RFC3339Nano))
	require.Zero(t, pruned.exitStatus, pruned.stderr)
	require.Contains(t, target.run(0, "restore --dry-run", url).stdout, "verified")
	target.run(1, "restore --dry-run --until", until, url, "--identity", identityPath)
}

func TestStopOfABackupThatLacksChangesFails(t *testing.T) {
	source, directory := newShellOnNewCluster(t), filepath.Join(t.TempDir(), "backup")
	source.importCatalog()
	source.run(0, "backup start", "file://"+directory)
	require.NoError(t, os.Rename(directory, directory+"-moved"))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	source.run(0, "order place --order-id @first --shopper-id @alice --item @lamp --amount 1")
	stopped := source.run(1, "backup stop")
	require.Contains(t, stopped.stdout, "stopped")
	require.Contains(t, stopped.stderr, "without the latest changes")
	require.Contains(t, source.run(1, "backup stop").stderr, "without the latest changes")
}

func TestContinuousBackupUsageErrors(t *testing.T) {
	for expected, args := range map[string][]string{
		"jorvik backup start URL":   {"backup", "s3://bucket/prefix"},
		"neither file:///":          {"backup", "start", "/mnt/backup"},
		"set the credentials":       {"backup", "start", "s3://key:hunter2@bucket/prefix"},
		"not one age public key":    {"backup", "start", "file:///backup", "--recipient", ""},
		"starts with age1":          {"backup", "start", "file:///backup", "--recipient", "AGE-SECRET-KEY-1hunter2"},
		"a time with its zone":      {"backup", "prune", "file:///backup", "--before", "2027-01-10 09:30"},
		"is in the future":          {"backup", "prune", "file:///backup", "--before", "2100-01-01T00:00:00Z"},
		`--until is ""`:             {"restore", "file:///backup", "--until", ""},
		"a file holds one snapshot": {"restore", "sale.backup", "--until", "2027-01-10T09:30:00Z"},
	} {
		result := runCommand(t, "", args...)
		require.Equal(t, 2, result.exitStatus, result.stderr)
		require.Contains(t, result.stderr, expected)
		require.NotContains(t, result.stderr, "hunter2")
	}
}
