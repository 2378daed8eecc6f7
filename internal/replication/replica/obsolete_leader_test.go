package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// Node 0 leads and is paused while the others commit in a later term. When it resumes, none of them answers its Raft messages.
func TestRejoiningVotersDeposeAnObsoleteLeader(t *testing.T) {
	restartNode := func(n *testNode) { n.Crash(simenv.CrashMode{IsSilent: true}); n.start() }
	for name, testCase := range map[string]struct {
		proposesDemotion bool
		failThirdVoter   func(*testNode)
	}{
		"third voter restarts":         {failThirdVoter: restartNode},
		"third voter is being demoted": {proposesDemotion: true, failThirdVoter: func(*testNode) {}},
		"third voter is lost":          {failThirdVoter: func(n *testNode) { n.failMachines(storage.ErrCorrupt) }},
	} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprintf("%s/seed=%d", name, seed), func(t *testing.T) {
				c := newCluster(t, clusterOptions{seed: seed})
				obsolete := c.nodes[0]
				c.changeMember(reconfig.TransferLeadership, obsolete)
				c.write(0)
				c.RunFor(time.Second)
				c.partition(obsolete)
				if testCase.proposesDemotion {
					epoch := obsolete.getStatus(firstShard).Descriptor.Epoch
					obsolete.host.ApplyChange(reconfig.Change{Kind: reconfig.Demote, ShardID: firstShard, Epoch: epoch, NodeID: c.nodes[2].id}, ignoreResult)
					c.waitUntil("the proposal", func() bool {
						return obsolete.host.replicas[firstShard].isSendSuppressed(c.nodes[2].getStatus(firstShard).ReplicaID)
					})
				}
				obsolete.Pause()
				c.writeMany(positionCount)
				require.True(t, obsolete.getStatus(firstShard).IsLeader)
				restartNode(c.nodes[1])
				testCase.failThirdVoter(c.nodes[2])
				c.RunFor(time.Second)
				c.Heal()
				obsolete.Resume()
				c.writeMany(positionCount)
			})
		}
	}
}
