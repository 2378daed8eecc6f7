package replica

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
)

// machineGroup implements Group for one state machine. After that machine has
// closed, it has no effect on the replica.
type machineGroup struct {
	replica *replica
	failure error
}

func (g *machineGroup) Loop() loop.Loop { return g.replica.loop }

func (g *machineGroup) Descriptor() keyspace.Descriptor {
	return g.replica.appliedMembership.Descriptor
}

func (g *machineGroup) Leader() (keyspace.Address, uint64) {
	leader, _ := g.replica.findContact(g.replica.leaderID)
	return leader.Address, g.replica.term
}

// getServingLeadership returns nil unless the machine's proposals are being accepted.
func (g *machineGroup) getServingLeadership() *leadership {
	l := g.replica.leadership
	if g.replica.machineGroup != g || g.failure != nil || l == nil || !l.isServing || l.hasDroppedProposal {
		return nil
	}
	return l
}

func (g *machineGroup) Propose(data []byte) {
	l := g.getServingLeadership()
	if l == nil {
		return
	}
	if err := g.replica.node.Propose(data); err != nil {
		pathProposalDropped.Record()
		l.hasDroppedProposal = true
	} else {
		l.lastIndex++
	}
	g.replica.scheduleFlush()
}

func (g *machineGroup) Confirm(done func()) {
	if l := g.getServingLeadership(); l != nil {
		l.confirmations = append(l.confirmations, confirmation{done: done})
		g.replica.scheduleFlush()
	}
}

func (g *machineGroup) GetAppliedIndex() uint64 { return g.replica.applied.Index }

func (g *machineGroup) HasLaggingFollower() bool {
	return g.getServingLeadership() != nil && g.replica.hasLaggingFollower()
}

func (g *machineGroup) ObserveCommit(term, index uint64) {
	if r := g.replica; r.machineGroup == g && r.leaderID == 0 {
		r.storeClientCommit(entryID{Index: index, Term: term})
	}
}

func (g *machineGroup) Fail(err error) {
	r := g.replica
	if r.machineGroup == g && g.failure == nil {
		g.failure = err
		r.loop.Post(func() {
			if r.machineGroup == g && r.phase != phaseLoading {
				r.handleStoreFailure(err)
			}
		})
	}
}
