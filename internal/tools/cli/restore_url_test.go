package cli_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func TestRestoreReportsSkippedChanges(t *testing.T) {
	source, target, url := newShellOnNewCluster(t), newShellOnNewCluster(t), "file://"+t.TempDir()+"/backup"
	source.importCatalog()
	source.run(0, "backup start", url)
	until := source.getField("backup stop", "recoverable_until")
	require.NotContains(t, target.run(0, "restore --dry-run", url).stderr, "skipped")

	store, err := objectstore.Open(url)
	require.NoError(t, err)
	plan, err := archive.VerifySnapshot(t.Context(), store, time.Time{}, 0, "")
	require.NoError(t, err)
	restartTime := plan.SnapshotTS.Time().Add(time.Minute)
	window := archive.Window{AfterTS: keyspace.NewTimestamp(restartTime), UntilTS: keyspace.NewTimestamp(restartTime.Add(time.Second))}
	require.NoError(t, archive.WriteManifest(t.Context(), store, &archive.Manifest{ID: plan.ID, Window: window, AwaitsBase: true}))

	notice := "later changes, until " + archive.FormatTime(window.UntilTS) + ". They were skipped"
	require.NotContains(t, target.run(0, "restore --dry-run --until", until, url).stderr, "skipped")
	require.Contains(t, target.run(0, "restore --dry-run", url).stderr, notice)
	require.Contains(t, target.run(0, "restore", url).stderr, notice)
}
