package replica

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// A replica stores each client commit that it lacks in its registration, and passes it to the other members. Until
// its log has the commit, or an operator accepts the loss, it does not lead, and elects no candidate without it (R4).

// CommitAction is what a ClientCommitRequest asks for.
type CommitAction uint8

const (
	// CheckCommit asks the shard's leader for a verdict, and changes nothing.
	CheckCommit CommitAction = iota
	// StoreCommit makes a replica that lacks the commit store it.
	StoreCommit
	// WithdrawCommit drops the stored commits of the same term, which has proved to be that of a copy of the cluster.
	WithdrawCommit
)

// ClientCommit is an entry with which a shard has acknowledged a router's write.
type ClientCommit struct {
	Shard keyspace.ShardID
	// Start is the start of the shard's range, which no split changes.
	Start keyspace.Position
	Entry keyspace.EntryID
}

// ClientCommitRequest is the argument of Host.HandleClientCommit.
type ClientCommitRequest struct {
	ClientCommit
	Action CommitAction
}

// CommitVerdict answers a ClientCommitRequest. It is zero if the server has no usable replica for the commit's keys.
type CommitVerdict struct {
	// Descriptor is the membership of Replica. It belongs to an ancestor of the commit's shard if the split is missing.
	Descriptor keyspace.Descriptor `json:",omitzero"`
	Replica    keyspace.ReplicaID  `json:",omitzero"`
	// IsSettled reports that the action is complete: the replica has the commit, has durably stored it, or has withdrawn it.
	IsSettled bool `json:",omitzero"`
	// HasCommit reports that the replica's log or history has the commit.
	HasCommit bool `json:",omitzero"`
	// IsLost reports that a quorum has confirmed the replica as the leader, although it lacks the commit.
	IsLost bool `json:",omitzero"`
}

// HandleClientCommit carries out request on the replica of the commit's shard, or else on the one that holds its keys.
// If that replica is deleted meanwhile, done may not be called.
func (h *Host) HandleClientCommit(request ClientCommitRequest, done func(CommitVerdict)) {
	handle := func(r *replica) { r.handleClientCommit(request, done) }
	if h.postToReplica(request.Shard, handle) {
		return
	}
	for _, r := range h.listReplicas() {
		if request.Shard != keyspace.MetaShardID && r.getPublishedState().heldRange.Contains(request.Start) && h.postToReplica(r.shard, handle) {
			return
		}
	}
	h.runCallback(func() { done(CommitVerdict{}) })
}

func (r *replica) handleClientCommit(request ClientCommitRequest, done func(CommitVerdict)) {
	defer r.scheduleFlush()
	if r.processReady(); !r.hasOpenStore() {
		done(CommitVerdict{})
		return
	}
	commit, verdict := request.Entry, CommitVerdict{Descriptor: r.membership.Descriptor, Replica: r.id}
	settle := func() {
		verdict.IsSettled = true
		r.log.Append(raftlog.Write{Sync: true}, func() { done(verdict) })
	}
	switch {
	case request.Action == WithdrawCommit:
		r.withdrawnTerms = append(r.withdrawnTerms, commit.Term)
		r.dropClientCommits(func(stored entryID) bool { return stored.Term == commit.Term })
		settle()
	case !r.lacksClientCommit(commit):
		verdict.IsSettled, verdict.HasCommit = true, true
		done(verdict)
	case request.Action == StoreCommit && (request.Shard == r.shard || slices.Contains(r.registration.ClientCommits, commit)):
		r.storeClientCommit(commit)
		settle()
	default:
		// Any other replica may merely lag behind the commit, or behind the split that created its shard.
		r.confirmLeadership(func(isLeading bool) {
			verdict.IsLost = isLeading && r.hasOpenStore() && r.lacksClientCommit(commit) && r.holdsKeysOf(request.ClientCommit)
			if verdict.IsLost && request.Action == StoreCommit {
				r.storeClientCommit(commit)
			}
			done(verdict)
		})
	}
}

// holdsKeysOf reports whether the range still has the start of the commit's shard after every split in the log.
func (r *replica) holdsKeysOf(commit ClientCommit) bool {
	keys, err := r.readRangeAt(r.log.GetLastIndex())
	return err == nil && keys.Contains(commit.Start)
}

func (r *replica) hasOpenStore() bool { return r.phase == phaseLoaded || r.phase == phaseStopped }

func (r *replica) lacksClientCommit(commit entryID) bool {
	return recovery.LacksClientCommit(r.summarizeLog(), r.getHistory(), commit)
}

// storeClientCommit ignores a commit that the replica has.
func (r *replica) storeClientCommit(commit entryID) {
	if !r.hasOpenStore() || slices.Contains(r.withdrawnTerms, commit.Term) || !r.lacksClientCommit(commit) {
		return
	}
	commits, isChanged := recovery.AddClientCommit(r.registration.ClientCommits, commit)
	if !isChanged {
		return
	}
	pathClientCommitStored.Record()
	r.saveClientCommits(commits)
	if r.leadership != nil || r.getHistory().Excludes(commit) {
		r.logger.Error("the shard has continued without a commit that a gateway has confirmed; stopping it",
			"term", commit.Term, "index", commit.Index, "remedy", recovery.GetRemedy(recovery.ErrCommitsMissing))
		r.sendClientCommits(r.membership.Replicas...)
	}
}

func (r *replica) dropClientCommits(isDropped func(entryID) bool) {
	if kept := slices.DeleteFunc(slices.Clone(r.registration.ClientCommits), isDropped); len(kept) < len(r.registration.ClientCommits) {
		r.saveClientCommits(kept)
	}
}

func (r *replica) saveClientCommits(commits []entryID) {
	r.registration.ClientCommits = commits
	r.log.Append(raftlog.Write{Metadata: r.registration.Encode(), Sync: true}, nil)
	r.scheduleFlush()
}

// superviseClientCommits runs on every tick of the host while the replica has stored a commit.
func (r *replica) superviseClientCommits() {
	if r.processReady(); r.hasOpenStore() {
		r.dropClientCommits(func(commit entryID) bool { return !r.lacksClientCommit(commit) })
		r.sendClientCommits(r.membership.Replicas...)
	}
	r.scheduleFlush()
}

func (r *replica) sendClientCommits(members ...keyspace.Replica) {
	for _, member := range members {
		for _, commit := range r.registration.ClientCommits {
			if member.ID != r.id {
				r.host.send(member, appendHistoryMetadata(codec.AppendEntryID(r.newMessage(kindClientCommit, member.ID, 0), commit), r.getHistoryMetadata()))
			}
		}
	}
}

// receiveClientCommit takes nothing from a peer with another history (S28), such as the last server on an old copy after the newest disks have returned.
func (r *replica) receiveClientCommit(commit entryID, attached historyMetadata) {
	if r.processReady(); r.hasOpenStore() && r.getHistory().Compare(attached.History) != recovery.RelationDiverged {
		r.storeClientCommit(commit)
	}
}

// mayLackClientCommit reports whether a candidate whose log ends with lastEntry, and continues this replica's history, may be without a stored commit.
func (r *replica) mayLackClientCommit(lastEntry entryID) bool {
	return slices.ContainsFunc(r.registration.ClientCommits, func(commit entryID) bool {
		return r.lacksClientCommit(commit) && (recovery.CompareEntries(lastEntry, commit) < 0 || r.getHistory().Excludes(commit))
	})
}
