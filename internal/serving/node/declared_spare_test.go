package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// Only the directory lists the spare, and the directory answers only once the command has recovered the metadata group.
func TestOneDeclarationCoversADeadServerWithoutReplicas(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.addServers(1)
		demoted, erased, spare := c.servers[2], c.servers[1], c.servers[3]
		require.True(t, c.RunUntil(func() bool { return spare.node.CheckReady() == nil }, waitTimeout))
		spare.Kill()
		demoted.Kill()
		c.RunFor(10 * time.Second)
		status := c.getStatus()
		require.Len(t, status.Nodes, 4)
		require.Zero(t, status.CountMemberships(spare.Address()))
		erased.Kill()
		erased.ReplaceDisk(simenv.NewDisk())
		c.start(erased)
		c.RunFor(10 * time.Second)
		c.requireDeclaration(demoted.Address(), spare.Address())
		c.requireRows()
	})
}
