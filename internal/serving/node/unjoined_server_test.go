package node

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/cluster/admin"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// dropHeartbeats keeps spare from joining, until the next Intercept.
func (c *cluster) dropHeartbeats(spare *server) {
	c.Intercept(func(m simenv.Message) bool {
		return m.From != spare.Address() || m.Channel != transport.ChannelMetaRequest || !bytes.Contains(m.Data, []byte(`"Heartbeat"`))
	})
}

// addUnjoinedSpare returns a stopped server that a recovery has made a voter before it could join.
func (c *cluster) addUnjoinedSpare() *server {
	c.bootstrap(3)
	c.servers[0].Kill()
	c.servers[1].Kill()
	c.addServers(1)
	spare := c.servers[3]
	c.dropHeartbeats(spare)
	c.RunFor(3 * time.Second)
	c.requireDeclarationWithLoss(c.seeds[:2]...)
	require.NotEmpty(c.t, spare.node.Host().GetReplicas())
	require.ErrorContains(c.t, spare.node.CheckReady(), "has not joined")
	spare.Kill()
	c.Intercept(nil)
	return spare
}

func TestUnjoinedServerWithReplicasJoinsNoOtherCluster(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		spare := c.addUnjoinedSpare()
		require.NoError(t, c.startWithFlags(spare, c.addOtherCluster(), otherServer))
		c.RunFor(10 * time.Second)
		require.ErrorIs(t, spare.fatalErr, meta.ErrWrongCluster)
		require.False(t, spare.node.metaServer.HasJoined())

		spare.Kill()
		c.start(spare)
		c.addServers(1)
		c.waitUntilHealthy()
		c.requireRows()
	})
}

func TestUnjoinedServerWithReplicasKeepsItsIdentityAtAWrongAddress(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		spare, process := c.addUnjoinedSpare(), c.AddHost("mistyped").Start()
		_, err := loadIdentity(&Config{Runtime: process, Network: process, FS: spare.Disk().FS(), Directory: testDirectory})
		require.ErrorIs(t, err, errWrongAddress)
	})
}

func TestCheckStopCountsAVoterThatHasNotJoined(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		spare := c.addUnjoinedSpare()
		c.dropHeartbeats(spare)
		c.start(spare)
		c.RunFor(10 * time.Second)
		require.ErrorContains(t, spare.node.CheckReady(), "has not joined")
		report, err := awaitResult(c, func(done func(admin.StopReport, error)) {
			admin.CheckStop(c.metadata, admin.StopTarget{Address: spare.Address()}, done)
		})
		require.NoError(t, err)
		require.NotEmpty(t, report.Blockers)
		require.Contains(t, report.Blockers[0].Reason, "1 of 2 voters would remain")
	})
}
