package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// The oracle's bounds keep the group from ever being idle.
func TestMetadataGroupCheckpointsInAnIdleCluster(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		readStore := func(s *server) (contents []byte) {
			for _, name := range s.Disk().ListFiles("data/store/stores") {
				var shard keyspace.ShardID
				if _, err := fmt.Sscanf(name, "data/store/stores/%d-", &shard); err == nil && shard == keyspace.MetaShardID {
					contents = append(contents, s.Disk().ReadFile(name)...)
				}
			}
			return contents
		}
		for _, s := range c.servers {
			former := readStore(s)
			c.RunFor(13 * time.Second)
			require.NotEqual(t, former, readStore(s), "the metadata store of %s", s.Address())
		}
	})
}
