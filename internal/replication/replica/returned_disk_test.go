package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// returnReplacedDisk replaces the disk of node 0, whose replica the others remove. After beforeDamage, their
// stores fail, and the disk returns. retained holds the values that the disk has.
func returnReplacedDisk(t *testing.T, seed uint64, beforeDamage func(*cluster)) (c *cluster, retained [positionCount][]uint64) {
	c = newCluster(t, clusterOptions{seed: seed})
	returned := c.nodes[0]
	c.writeMany(positionCount)
	c.RunFor(time.Second)
	image, retained := returned.copyDisk(), c.history
	returned.Kill()
	c.changeMember(reconfig.Demote, returned)
	c.changeMember(reconfig.Remove, returned)
	returned.eraseDisk()
	returned.start()
	beforeDamage(c)
	for _, n := range c.nodes[1:] {
		n.failMachines(storage.ErrCorrupt)
	}
	require.False(t, c.tryWrite(0, 5*time.Second))
	require.ErrorIs(t, c.nodes[1].host.CheckReadiness(), recovery.ErrNoSurvivor)
	returned.restartOn(image)
	return c, retained
}

func TestReturnedDiskContinuesFromTheDamagedLogs(t *testing.T) {
	c, _ := returnReplacedDisk(t, 0, func(c *cluster) { c.writeMany(positionCount) })
	// A write fails the test if an earlier one is lost.
	c.writeMany(positionCount)
	c.waitForConvergence()
	c.restartTogether(c.nodes...)
}

// The survivor checkpoints and loses power between the entry that removed it and the one that it has forced.
func TestReturnedDiskRestartsFromACheckpointThatHasRemovedIt(t *testing.T) {
	c, _ := returnReplacedDisk(t, 0, func(c *cluster) {
		for range 2 * maxApplyBytes / (64 << 10) {
			isAcknowledged := false
			c.waitForLeader(0).write(0, 64<<10, func() { isAcknowledged = true })
			c.waitUntil("the write", func() bool { return isAcknowledged })
		}
		c.tune = func(config *Config) { config.WriteBufferBytes = 1000 }
	})
	returned := c.nodes[0]
	c.waitUntil("a checkpoint without the survivor", func() bool {
		return returned.host.replicas[firstShard].checkpoint.descriptor.HasRemoved(1)
	})
	returned.LosePower()
	returned.start()
	c.writeMany(positionCount)
	c.waitForConvergence()
}

func TestReturnedDiskWithoutTheLaterCommitsNeedsAnAcceptedLoss(t *testing.T) {
	for name, test := range map[string]struct {
		beforeDamage func(*cluster)
		expected     [positionCount]keyspace.ShardID
	}{
		"the logs are truncated": {func(c *cluster) {
			c.writeMany(positionCount)
			c.RunFor(15 * time.Second)
		}, unsplitShards},
		"the shard has split": {func(c *cluster) { c.splitShard(4, 3) }, [...]keyspace.ShardID{2, 2, 2, 2, 3, 3, 3, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			c, retained := returnReplacedDisk(t, 0, test.beforeDamage)
			require.False(t, c.tryWrite(0, 20*time.Second))
			c.requireRefusal(recovery.ErrCommitsMissing)
			c.history = retained
			c.declareWithAcceptedLoss()
			c.requireShards(test.expected)
		})
	}
}

// A node that restarts finds its store readable again, so a second plan may compete with the returned disk's.
func TestReturnedDiskKeepsEveryWriteThroughRandomRestarts(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			c, _ := returnReplacedDisk(t, seed, func(c *cluster) { c.writeMany(positionCount) })
			stopLoad := c.startLoad(20*time.Millisecond, 0)
			for range 4 {
				// Each fault follows a step of some recovery closely.
				path := []string{"recovery_stop", "recovery_log_copied", "recovery_membership_forced"}[c.Random().IntN(3)]
				getCount := watchPath(path)
				c.RunUntil(func() bool { return getCount() > 0 }, 5*time.Second)
				c.RunFor(c.DrawDuration(0, 3*time.Millisecond))
				n := c.nodes[c.Random().IntN(len(c.nodes))]
				if c.DrawBool(0.3) {
					c.partition(n)
					c.RunFor(c.DrawDuration(0, 12*time.Second))
					c.Heal()
				} else {
					n.LosePower()
					n.start()
				}
			}
			stopLoad()
			c.writeMany(positionCount)
			c.waitForConvergence()
		})
	}
}
