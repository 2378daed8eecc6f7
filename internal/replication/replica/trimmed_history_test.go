package replica

import (
	"testing"
	"time"

	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
)

// truncateLog discards every applied entry of the node's replica of firstShard.
func (n *testNode) truncateLog() {
	r := n.host.replicas[firstShard]
	r.loop.Post(func() {
		r.requestCheckpoint(func() { r.log.Append(raftlog.Write{Truncate: r.checkpoint.index, Sync: true}, nil) })
	})
	n.cluster.waitUntil("the truncation", func() bool { return r.log.GetTruncatedIndex() == r.applied.Index })
	n.cluster.RunFor(100 * time.Millisecond)
}

// The learner hears of its demotion from a damaged voter, which knows only the terms in its log.
// The other voter is an old copy from an earlier term, and needs the learner's response (S15).
func TestOldCopyAcceptsALearnerThatRelaysATrimmedHistory(t *testing.T) {
	c := newCluster(t, clusterOptions{tune: func(config *Config) {
		config.Engine = storage.NewEngine(storage.Config{FS: config.FS, Logger: config.Logger, IsSynchronous: true, GenerateSalt: config.Runtime.Uint64})
	}})
	restored, repaired, learner := c.nodes[0], c.nodes[1], c.nodes[2]
	old := restored.copyDisk()
	c.changeMember(reconfig.TransferLeadership, repaired)
	c.writeMany(positionCount)
	c.waitForConvergence()
	c.RunFor(time.Second)
	repaired.truncateLog()
	learner.Kill()
	c.changeMember(reconfig.Demote, learner)
	c.writeMany(positionCount)
	c.RunFor(100 * time.Millisecond)
	restored.Kill()
	repaired.Kill()

	intact := repaired.copyDisk()
	repaired.corruptManifest(repaired.getFirstStoreDirectory())
	repaired.start()
	learner.start()
	c.waitUntil("the trimmed history", func() bool {
		r := learner.host.replicas[firstShard]
		return r.membership.Epoch == 2 && r.histories.GetMetadata().History.IsTrimmed
	})

	repaired.restartOn(intact)
	restored.restartOn(old)
	c.writeMany(positionCount)
	c.waitForConvergence()
}
