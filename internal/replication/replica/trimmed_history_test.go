package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// truncateLog discards every applied entry of the node's replica of firstShard.
func (n *testNode) truncateLog() {
	r := n.host.replicas[firstShard]
	r.loop.Post(func() {
		r.requestCheckpoint(func() { r.log.Append(raftlog.Write{Truncate: r.checkpoint.index, Sync: true}, nil) })
	})
	n.cluster.waitUntil("the truncation", func() bool { return r.log.getTruncatedIndex() == r.applied.Index })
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
	c.changeMember(TransferLeadership, repaired)
	c.writeMany(positionCount)
	c.waitForConvergence()
	c.RunFor(time.Second)
	repaired.truncateLog()
	learner.Kill()
	c.changeMember(Demote, learner)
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
		return r.membership.Epoch == 2 && r.reportedHistory.IsTrimmed
	})

	repaired.restartOn(intact)
	restored.restartOn(old)
	c.writeMany(positionCount)
	c.waitForConvergence()
}

func TestTrimmedHistoryIsConsistentOnlyAfterAComparableReportOfItsMembership(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.writeMany(positionCount)
	r := c.nodes[0].host.replicas[firstShard]
	own := r.getHistory()
	last := own.GetLast()
	known := r.membership
	known.Epoch, known.Entry = known.Epoch+1, entryID{Index: last.Index + 10, Term: last.Term + 1}
	newer := known
	newer.Epoch, newer.Entry.Index = known.Epoch+1, known.Entry.Index+1
	newHistory := func(start entryID, termEnds ...entryID) recovery.History {
		return recovery.History{Log: recovery.Log{Start: start, TermEnds: termEnds}, IsTrimmed: start != own.Start}
	}
	trimmed := newHistory(entryID{Index: last.Index + 5, Term: known.Entry.Term}, newer.Entry)
	whole := newHistory(own.Start, last, newer.Entry)
	for name, test := range map[string]struct {
		earlier, received recovery.History
		membership        membership
		expected          recovery.Relation
	}{
		"whole earlier report":     {whole, trimmed, known, recovery.RelationConsistent},
		"no earlier report":        {recovery.History{}, trimmed, known, recovery.RelationUnknown},
		"trimmed earlier report":   {trimmed, trimmed, known, recovery.RelationUnknown},
		"diverged earlier report":  {newHistory(own.Start, entryID{Index: last.Index - 1, Term: last.Term}, newer.Entry), trimmed, known, recovery.RelationUnknown},
		"report without the entry": {own, trimmed, known, recovery.RelationUnknown},
		"another membership":       {whole, trimmed, newer, recovery.RelationUnknown},
		"contradiction":            {whole, newHistory(entryID{Index: last.Index, Term: known.Entry.Term}, newer.Entry), known, recovery.RelationDiverged},
	} {
		r.membership, r.reportedHistory = known, test.earlier
		require.Equal(t, test.expected, r.compareHistory(test.membership, historyMetadata{history: test.received, isRelayed: true}), name)
	}
}
