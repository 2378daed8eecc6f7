package node

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/cluster/tso"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func (c *cluster) transferMetaLeadership(target *server) {
	c.waitUntil(func() error {
		status := c.getStatus()
		if status.Meta.Leader == target.Address() {
			return nil
		}
		change := reconfig.Change{Kind: reconfig.TransferLeadership, ShardID: keyspace.MetaShardID, Epoch: status.Meta.Epoch, NodeID: target.node.ID()}
		c.findServer(status.Meta.Leader).node.Host().ApplyChange(change, func(keyspace.Descriptor, error) {})
		return errors.New("the leadership has not moved")
	})
}

// The durations are simulated, so they check the protocol's timers and not the machine.
func TestOracleFailover(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(9)
		for _, fault := range []struct {
			inject    func(*simenv.Host)
			maxOutage time.Duration
		}{{(*simenv.Host).Kill, 300 * time.Millisecond}, {(*simenv.Host).LosePower, 1300 * time.Millisecond}} {
			leader, before := c.getMetaLeader(), c.getTimestamp()
			fault.inject(leader.Host)
			failedAt := c.Now()
			require.Greater(t, c.getTimestamp(), before)
			require.LessOrEqual(t, c.Now()-failedAt, fault.maxOutage)
			c.start(leader)
			c.waitUntilHealthy()
		}
	})
}

// fixedLocator sends every request to one server.
type fixedLocator struct {
	address   keyspace.Address
	clusterID meta.ClusterID
}

func (l fixedLocator) GetLeader() (keyspace.Address, uint64) { return l.address, uint64(l.clusterID) }
func (fixedLocator) Search()                                 {}
func (fixedLocator) OnLeaderChange(func())                   {}

func TestPausedLeaderIssuesNothingAfterItsSuccessor(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		deposed := c.getMetaLeader()
		locator := fixedLocator{deposed.Address(), c.getStatus().ClusterID}
		c.Isolate(deposed.Host)
		deposed.Pause()
		c.writeRows()

		// Only this caller reaches the deposed leader, which still believes that it leads.
		process := c.AddHost("stale-gateway").Start()
		stale := tso.NewClient(tso.ClientConfig{Runtime: process, Network: process, Locator: locator})
		_, err := awaitResult(c, func(done func(keyspace.Timestamp, error)) {
			stale.GetTimestamps(1, done)
			c.After(10*time.Millisecond, deposed.Resume)
		})
		require.ErrorIs(t, err, tso.ErrUnavailable)
	})
}

func TestReelectedLeaderWithSlowClockStaysMonotonic(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		first, second := c.servers[0], c.servers[1]
		second.JumpClock(time.Hour)
		var previous keyspace.Timestamp
		for _, leader := range []*server{first, second, first, second, first} {
			c.transferMetaLeadership(leader)
			for range 5 {
				current := c.getTimestamp()
				require.Greater(t, current, previous)
				previous = current
				leader.JumpClock(-time.Minute)
			}
		}
		c.requireRows()
	})
}

func TestAdvanceTimestampsSurvivesPowerLoss(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		require.ErrorIs(t, c.awaitError(func(done func(error)) { c.metadata.AdvanceTimestamps(tso.MaxTimestamp, done) }), meta.ErrRefused)
		floor := c.getTimestamp() + 1<<50
		require.NoError(t, c.awaitError(func(done func(error)) { c.metadata.AdvanceTimestamps(floor, done) }))
		for _, s := range c.servers {
			s.LosePower()
			c.start(s)
		}
		require.Greater(t, c.getTimestamp(), floor)
	})
}

func TestSnapshotsExpireOnlyByElapsedTime(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		const retention = 30 * time.Second
		c.config.Retention, c.config.GCInterval = retention, 2*time.Second
		c.bootstrap(3)
		c.RunFor(retention)
		snapshotTS := c.getTimestamp()
		hold := func() error {
			return c.awaitError(func(done func(error)) { c.metadata.HoldSnapshot(snapshotTS, done) })
		}
		requireReadableAfterRetention := func() {
			c.RunFor(retention - 5*time.Second)
			_, err := c.readRows(snapshotTS)
			require.NoError(t, err)
		}

		for _, s := range c.servers {
			s.JumpClock(365 * 24 * time.Hour)
		}
		requireReadableAfterRetention()
		require.NoError(t, hold())
		requireReadableAfterRetention()
		require.NoError(t, hold())
		c.getMetaLeader().Kill()
		requireReadableAfterRetention()

		c.RunFor(retention)
		require.ErrorIs(t, hold(), meta.ErrSnapshotExpired)
		_, err := c.readRows(snapshotTS)
		require.ErrorIs(t, err, txn.ErrSnapshotOutOfRange)
		c.requireRows()
	})
}
