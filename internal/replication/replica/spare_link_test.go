package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// The command reaches every running server, so its survey alone does not show the broken link.
func TestForcedMembershipAvoidsASpareThatTheSurvivorCannotReach(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	survivor, erased, demoted, spare := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
	c.changeMember(reconfig.Demote, demoted)
	c.writeMany(positionCount)
	demoted.Kill()
	erased.eraseDisk()
	c.Partition([]*simenv.Host{survivor.Host}, []*simenv.Host{erased.Host})
	erased.start()
	c.RunFor(5 * time.Second)
	c.declareLost(demoted)
	c.writeMany(positionCount)
	c.requireVoters(survivor, spare)
}

// killVotersBesideUnknownLink leaves node 0 as the first shard's survivor. Its link to node 3, with which it shares no group, is broken.
func (c *cluster) killVotersBesideUnknownLink() {
	c.changeMember(reconfig.Demote, c.nodes[2])
	c.writeMany(positionCount)
	c.nodes[1].Kill()
	c.nodes[2].Kill()
	c.Partition([]*simenv.Host{c.nodes[0].Host}, []*simenv.Host{c.nodes[3].Host})
	c.RunFor(5 * time.Second)
}

func TestForcedMembershipPrefersASpareThatTheSurvivorHears(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 5})
	c.splitShard(4, 3)
	c.changeMemberAt(4, reconfig.AddLearner, c.nodes[4])
	c.changeMemberAt(4, reconfig.Promote, c.nodes[4])
	c.changeMemberAt(4, reconfig.Remove, c.nodes[2])
	c.killVotersBesideUnknownLink()
	c.declareWithAcceptedLoss(c.nodes[1], c.nodes[2])
	c.writeMany(positionCount)
	c.requireVoters(c.nodes[0], c.nodes[4])
}

// This test passes while the limit exists. The survivor shares a group with no running server.
func TestKnownBugIsolatedSurvivorGetsASpareBehindABrokenLink(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 5})
	c.killVotersBesideUnknownLink()
	_, err := c.tryDeclareLost(true, c.nodes[1], c.nodes[2])
	require.ErrorIs(t, err, recovery.ErrIncomplete, "the limit is gone; update docs/known-issues.md")
	c.nodes[3].Kill()
	c.declareWithAcceptedLoss(c.nodes[1:4]...)
	c.writeMany(positionCount)
	c.requireVoters(c.nodes[0], c.nodes[4])
}
