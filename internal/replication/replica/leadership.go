package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// maxRoundsInFlight bounds the heartbeat rounds while a quorum is slow. A healthy group must not
// reach it, or a request would wait for an earlier round's round trip.
const maxRoundsInFlight = 64

// leadership is a replica's state during one term as the leader.
type leadership struct {
	// firstIndex is the term's first entry. lastIndex includes the proposals
	// that are not in r.log yet, and so have not been sent.
	firstIndex, lastIndex uint64
	// durableIndex is the last entry on this node's disk.
	durableIndex uint64
	// diskLag grows while the followers commit entries well before that disk has them, and shrinks otherwise.
	diskLag       time.Duration
	commitLatency commitLatency
	// urgentIndex is the last entry whose commit the followers must learn at once.
	urgentIndex uint64
	startTick   int64
	// isServing is true between StartLeading and StopLeading.
	isServing          bool
	hasDroppedProposal bool

	// confirmations are in call order. The first assignedCount have a round or an entry.
	confirmations                []confirmation
	assignedCount                int
	startedRound, confirmedRound uint64
	// roundAtRetry is startedRound at the last run of the retry timer.
	roundAtRetry uint64

	followers []*follower
	// pastCommits has the commit index at the last runs of the retry timer, the newest first.
	pastCommits   [maxLearnerLag + 1]uint64
	isFetching    bool
	snapshotCount uint64

	transferTarget   keyspace.ReplicaID
	transferDeadline time.Duration
	// nextTransferTime lets the machine serve between failed transfers.
	nextTransferTime time.Duration
}

// confirmation completes once index has applied and round is confirmed.
type confirmation struct {
	index, round uint64
	done         func()
}

func (r *replica) beginLeadership() {
	lastIndex := r.log.GetLastIndex()
	r.leadership = &leadership{
		firstIndex: lastIndex, lastIndex: lastIndex, urgentIndex: lastIndex,
		pastCommits: [maxLearnerLag + 1]uint64(slices.Repeat([]uint64{lastIndex}, maxLearnerLag+1)), startTick: r.host.clock.GetTick(),
	}
	r.updateFollowerList()
	electionsWon.Inc()
	r.logger.Info("became the leader", "term", r.term)
}

func (r *replica) endLeadership() {
	l := r.leadership
	if l == nil {
		return
	}
	r.stopServing()
	for _, f := range l.followers {
		r.cancelSnapshot(f)
	}
	r.leadership = nil
}

func (r *replica) stopServing() {
	l := r.leadership
	l.confirmations, l.assignedCount, l.hasDroppedProposal = nil, 0, false
	if l.isServing {
		l.isServing = false
		r.machine.StopLeading()
	}
}

// advanceLeadership runs in every flush of a leader, after processReady.
func (r *replica) advanceLeadership() {
	l := r.leadership
	if !r.mayLead() {
		r.stopServing()
		r.stepDown("a peer or a client has reported a commit that the log lacks")
		if len(r.appliedMembership.ListVoters()) == 1 {
			r.restartRaft() // Nothing else deposes a sole voter.
		}
		return
	}
	if l.hasDroppedProposal {
		r.stopServing()
	}
	r.releaseConfirmations()
	r.advanceTransfer()
	if !l.isServing && r.applied.Index == l.lastIndex && l.transferTarget == 0 && r.machineGroup.failure == nil {
		l.isServing = true
		r.machine.StartLeading()
	}
	r.fetchMissedEntries()
}

func (l *leadership) needsRound() bool {
	return l.assignedCount < len(l.confirmations) && l.startedRound-l.confirmedRound < maxRoundsInFlight
}

func (l *leadership) needsFlush() bool { return l.hasDroppedProposal || l.needsRound() }

// startConfirmationRound runs just before Raft's messages are sent. An entry
// that has not been sent yet proves as much as a heartbeat round, for free.
func (r *replica) startConfirmationRound() {
	l := r.leadership
	if l.assignedCount == len(l.confirmations) {
		return
	}
	round := uint64(0)
	if l.lastIndex <= r.log.GetLastIndex() {
		if !l.needsRound() {
			return
		}
		round = r.startReadIndex()
	}
	for ; l.assignedCount < len(l.confirmations); l.assignedCount++ {
		l.confirmations[l.assignedCount].index, l.confirmations[l.assignedCount].round = l.lastIndex, round
	}
}

// startReadIndex starts a heartbeat round with a context that is unique in the term.
// Raft keeps a request across terms only if it came before the term's first commit,
// and no round starts before that entry has applied.
func (r *replica) startReadIndex() (round uint64) {
	r.leadership.startedRound++
	// A follower would forward the request, and its leader's answer would prove nothing (S5).
	if status := r.node.BasicStatus(); status.RaftState == raft.StateLeader && status.GetTerm() == r.term {
		r.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, r.leadership.startedRound))
	}
	return r.leadership.startedRound
}

func (l *leadership) confirmRounds(states []raft.ReadState) {
	for _, state := range states {
		l.confirmedRound = max(l.confirmedRound, binary.LittleEndian.Uint64(state.RequestCtx))
	}
}

func (r *replica) releaseConfirmations() {
	l := r.leadership
	for l.assignedCount > 0 && r.machineGroup.failure == nil {
		next := l.confirmations[0]
		if next.index > r.applied.Index || next.round > l.confirmedRound {
			return
		}
		l.confirmations[0], l.confirmations = confirmation{}, l.confirmations[1:]
		l.assignedCount--
		next.done()
	}
}

func (r *replica) stepDown(reason string) {
	pathLeaderStepsDown.Record()
	r.logger.Warn("giving up leadership", "reason", reason, "term", r.term)
	r.node.stepDown()
}

// beginTransfer stops serving and hands the leadership to target once it has the whole log.
func (r *replica) beginTransfer(target keyspace.ReplicaID) {
	l := r.leadership
	pathLeadershipTransfer.Record()
	r.stopServing()
	l.transferTarget, l.transferDeadline = target, r.config.Runtime.Now()+r.config.FailureTimeout/2
	r.sendTransferRequest()
}

func (r *replica) sendTransferRequest() {
	// A follower would forward the request to the next leader.
	if r.node.BasicStatus().RaftState == raft.StateLeader {
		// Naming the leader itself cancels the transfer in progress, so the request is sent again.
		r.node.TransferLeader(uint64(r.id))
		if target := r.leadership.transferTarget; target != 0 {
			r.node.TransferLeader(uint64(target))
		}
	}
}

// advanceTransfer abandons a transfer that is late or whose target has failed, and starts one if this node should not lead.
func (r *replica) advanceTransfer() {
	l := r.leadership
	canLead := r.host.getCondition().CanLead()
	if l.transferTarget == 0 && canLead && !r.shouldHandOver() {
		return
	}
	switch now := r.config.Runtime.Now(); {
	case l.transferTarget != 0 && (now >= l.transferDeadline || !r.isResponsive(l.transferTarget)):
		pathTransferTimeout.Record()
		l.transferTarget, l.nextTransferTime = 0, now+r.config.FailureTimeout
		r.sendTransferRequest()
	case l.transferTarget == 0 && now >= l.nextTransferTime:
		if successor := r.chooseSuccessor(); successor != nil && (!canLead || r.mayHandOverTo(successor)) {
			r.beginTransfer(successor.ID)
		}
	}
}
