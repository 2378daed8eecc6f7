package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/backupfile"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

func newShellOnNewCluster(t *testing.T) shell {
	binary, err := buildBinary()
	require.NoError(t, err)
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{Directory: t.TempDir(), Binary: binary, NodeCount: 1, GatewayFlags: []string{"--drain-delay=0"}})
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	return shell{t: t, address: cluster.GatewayAddresses()[0]}
}

func TestFilesWithNumberedRowsOrNoRowsRestore(t *testing.T) {
	source, path := newShellOnNewCluster(t), filepath.Join(t.TempDir(), "sale.backup")
	source.run(0, "backup", path)
	empty := newShellOnNewCluster(t)
	empty.run(0, "restore", path)
	empty.importCatalog()

	source.importCatalog()
	store, err := client.New(client.Config{Addresses: []string{source.address}})
	require.NoError(t, err)
	defer store.Close()
	snapshotTS, err := store.GetSnapshotTimestamp(t.Context())
	require.NoError(t, err)
	file, err := os.Create(path)
	require.NoError(t, err)
	defer file.Close()
	_, err = backupfile.Write(file, snapshotTS, store.Backup(t.Context(), snapshotTS))
	require.NoError(t, err)
	target := newShellOnNewCluster(t)
	target.run(0, "restore", path)
	for _, table := range []string{"items", "accounts", "coupons"} {
		require.Equal(t, sortLines(source.run(0, "export", table).stdout), sortLines(target.run(0, "export", table).stdout))
	}
}
