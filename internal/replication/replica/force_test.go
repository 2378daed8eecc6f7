package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// Nothing has read the damage of node 0, so a survey takes its store for intact.
func TestSurvivorWithUnnoticedDamageRetiresNoStore(t *testing.T) {
	for name, isManifest := range map[string]bool{"segment": false, "manifest, which an open store does not read": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{voterCount: 2, tune: func(config *Config) {
				config.Engine = storage.NewEngine(storage.Config{FS: config.FS, Logger: config.Logger, IsSynchronous: true, GenerateSalt: config.Runtime.Uint64})
			}})
			c.writeMany(100 * positionCount)
			c.RunFor(15 * time.Second)
			unaware, repaired := c.nodes[0], c.nodes[1]
			files := unaware.Disk().ListFiles(unaware.host.registry.GetStoreDirectory(firstShard, 1))
			file := files[slices.IndexFunc(files, func(name string) bool { return strings.HasSuffix(name, "MANIFEST") == isManifest })]
			unaware.Disk().Overwrite(file, []byte("bad block"), 50)
			repaired.failMachine(firstShard, storage.ErrCorrupt)
			c.RunFor(15 * time.Second)
			require.Empty(t, repaired.host.ListRetiredShards())
			require.ErrorIs(t, repaired.host.CheckReadiness(), recovery.ErrNoSurvivor)

			repaired.Kill()
			repaired.start()
			c.write(0)
		})
	}
}
