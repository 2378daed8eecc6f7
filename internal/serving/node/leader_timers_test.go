package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/cluster/meta"
)

const leaderTenure = 20 * time.Second

// runWithLeaderChanges calls onChange after each change of the metadata leader.
func (c *cluster) runWithLeaderChanges(duration time.Duration, onChange func()) {
	for endTime := c.Now() + duration; c.Now() < endTime; {
		c.RunFor(leaderTenure)
		leader := c.getMetaLeader()
		leader.Pause()
		c.RunFor(2 * time.Second)
		leader.Resume()
		require.NotEqual(c.t, leader.Address(), c.getMetaLeader().Address())
		onChange()
	}
}

func TestDeadNodeIsRebuiltAlthoughNoMetadataLeaderLastsForTheDelay(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.config.DeadNodeDelay = 3 * leaderTenure
		c.bootstrap(6)
		var dead *server
		for _, s := range c.servers {
			if _, isMember := c.getStatus().Meta.FindMemberOnNode(s.node.ID()); !isMember {
				dead = s
			}
		}
		membershipCount := c.getStatus().CountMemberships(dead.Address())
		require.Positive(t, membershipCount)
		dead.LosePower()
		c.runWithLeaderChanges(2*leaderTenure, func() { require.Equal(t, membershipCount, c.getStatus().CountMemberships(dead.Address())) })
		c.runWithLeaderChanges(3*leaderTenure, func() {})
		require.Zero(t, c.getStatus().CountMemberships(dead.Address()))
		c.requireRows()
	})
}

func TestSafePointAndHoldsOutlastMetadataLeaders(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.config.Retention, c.config.GCInterval = 3*leaderTenure, leaderTenure/2
		c.bootstrap(3)
		heldTS := c.getTimestamp()
		holdSnapshot := func() error { return c.awaitError(func(done func(error)) { c.metadata.HoldSnapshot(heldTS, done) }) }
		// Every second leader learns of the hold only from the log.
		changeCount := 0
		c.runWithLeaderChanges(3*c.config.Retention, func() {
			if changeCount++; changeCount%2 == 0 {
				require.NoError(t, holdSnapshot())
			}
		})
		require.Equal(t, heldTS, c.getStatus().SafePoint)

		require.NoError(t, holdSnapshot())
		for _, s := range c.servers {
			s.LosePower()
		}
		c.RunFor(10 * c.config.Retention)
		for _, s := range c.servers {
			c.start(s)
		}
		c.RunFor(c.config.Retention / 2)
		require.NoError(t, holdSnapshot(), "the time without a leader has counted")
		c.runWithLeaderChanges(2*c.config.Retention, func() {})
		require.ErrorIs(t, holdSnapshot(), meta.ErrSnapshotExpired)
	})
}
