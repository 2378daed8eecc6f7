package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/cluster/admin"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func TestDecommissionFinishesBesideABrokenLink(t *testing.T) {
	t.Parallel()
	for name, index := range map[string]int{"end of the link": 1, "third server": 2} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, c *cluster) {
				c.bootstrap(4)
				c.Partition([]*simenv.Host{c.servers[1].Host}, []*simenv.Host{c.servers[3].Host})
				c.RunFor(8 * time.Second)
				c.decommission(c.servers[index])
				var waits []string
				isDone := false
				admin.WaitForDecommission(c.metadata, c.servers[index].Address(),
					func(progress admin.DecommissionProgress) { waits = progress.Waits },
					func(_ admin.DecommissionProgress, err error) { isDone = err == nil })
				c.RunUntil(func() bool { return isDone }, time.Minute)
				require.True(t, isDone, "%q", waits)
			})
		})
	}
}
