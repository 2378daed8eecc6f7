package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/registry"
)

// verificationLifetime lets the next attempt use a read of the store that has outlasted its stop.
const verificationLifetime = time.Minute

// beginForce reports whether the replica is still stopped as the plan requires.
func (r *replica) beginForce(request recovery.ForceRequest) (isAccepted bool) {
	if !r.isStoppedWith(request.Token) {
		pathStalePlan.Record()
		return false
	}
	if r.stop.AcceptPlan(request, r.log.GetLastIndex()) {
		r.advanceForce()
	}
	return true
}

// advanceForce requests the next entries of the stop's plan, or writes the plan once it has all.
func (r *replica) advanceForce() {
	stop, plan := r.stop, r.stop.GetPlan()
	if request, isNeeded := stop.GetLogRequest(); isNeeded {
		r.host.send(plan.Source, appendLogChunk(r.newMessage(kindLogRequest, plan.Source.ID, 0), request))
	}
	copied, isReady := stop.BeginWrite()
	if !isReady {
		return
	}
	r.operations.enqueue(func(finish func()) {
		writeIfStopped := func() {
			if r.stop == stop {
				r.writeForcedEntry(plan, copied, finish)
			} else {
				finish()
			}
		}
		if r.stop == stop && plan.VerifiesStore && r.config.Runtime.Now() >= r.verificationExpiry {
			r.verifySurvivor(writeIfStopped)
		} else {
			writeIfStopped()
		}
	})
}

// verifySurvivor runs within an operation, and reads the whole store. A failure ends the stop. Otherwise
// a store with unnoticed damage would replace the others, whose repair would then have no effect.
func (r *replica) verifySurvivor(done func()) {
	// An open store does not notice a deleted file or a damaged manifest. The end of the stop opens the machine again.
	r.closeMachine()
	checkpointIndex := r.checkpoint.index
	r.runInBackground(func() error { return r.verifyFiles(checkpointIndex) }, func(err error) {
		if err != nil {
			r.handleStoreFailure(fmt.Errorf("verify the survivor's store: %w", err))
		} else {
			r.verificationExpiry = r.config.Runtime.Now() + verificationLifetime
		}
		done()
	})
}

// verifyFiles blocks on the disk. It opens the store anew, which must have the checkpoint at checkpointIndex or a later one.
func (r *replica) verifyFiles(checkpointIndex uint64) error {
	r.closeStore()
	directory := r.host.registry.GetStoreDirectory(r.shard, r.id)
	store, err := r.config.Engine.Open(directory, r.host.registry.GetStoreOwner(r.shard, r.id))
	if err != nil {
		return err
	}
	r.store = store
	loaded, err := registry.LoadStore(store)
	if err != nil {
		return err
	}
	loaded.View.Release()
	if index := loaded.Record.Applied.Index; index < checkpointIndex {
		return fmt.Errorf("%w: %s has the checkpoint at index %d, expected %d", storage.ErrCorrupt, directory, index, checkpointIndex)
	}
	return registry.VerifyStore(store)
}

// receiveLogRequest serves the log of a damaged replica that a recovery has stopped, or a fragment of that log.
func (r *replica) receiveLogRequest(sender keyspace.Replica, request recovery.LogChunk) {
	stop := r.stop
	if stop == nil || stop.Token != request.Token {
		r.host.serveRetainedLog(sender, route{r.shard, sender.ID, r.id}, request)
		return
	}
	r.runInBackground(func() (err error) {
		request, err = r.log.ReadChunk(request, maxMessageBytes)
		return err
	}, func(err error) {
		switch {
		case r.stop != stop:
		case err != nil:
			r.handleLogFailure(err)
		case len(request.Entries) > 0:
			r.host.send(sender, appendLogChunk(r.newMessage(kindLogChunk, sender.ID, 0), request))
		}
	})
}

func (r *replica) receiveLogChunk(chunk recovery.LogChunk) {
	if r.phase == phaseStopped && r.stop.ReceiveChunk(chunk) {
		pathLogCopied.Record()
		r.stop.Deadline = r.getStopDeadline()
		r.advanceForce()
	}
}

// writeForcedEntry appends entries and the plan, and commits them, in one write, and restarts the replica. No
// peer hears of the new membership before that write is durable.
func (r *replica) writeForcedEntry(plan *recovery.ForceRequest, entries []*raftpb.Entry, finish func()) {
	next, former := plan.Membership, r.membership
	for _, split := range plan.Splits {
		entries = append(entries, newForcedEntry(split.Membership, split.Child))
	}
	write := raftlog.Write{
		AcceptsLoss: r.log.IsIncomplete(),
		Entries:     append(entries, newForcedEntry(next, keyspace.Descriptor{})),
		HardState:   &raftpb.HardState{Term: &next.Entry.Term, Vote: new(uint64(r.id)), Commit: &next.Entry.Index},
	}
	if r.registration.IsCorrupt {
		pathRepairedSurvivor.Record()
	}
	r.registration.IsCorrupt, r.registration.ForcedEpoch = false, next.Epoch
	write.Metadata = r.registration.Encode()
	pathMembershipForced.Record()
	r.verificationExpiry = 0
	r.logger.Warn("forcing a new membership, because voters are lost or damaged", "epoch", next.Epoch, "members", next.Replicas, "former_members", former.Replicas)
	r.resume()
	r.awaitLog(write, func(isDurable bool) {
		defer finish()
		if !isDurable {
			return
		}
		r.rejoin.MissingCommit = entryID{}
		r.observeMembership(next)
		for _, member := range slices.Concat(next.Replicas, former.Replicas) {
			if member.ID != r.id {
				r.sendMembership(member)
			}
		}
	})
}

func newForcedEntry(m membership, child keyspace.Descriptor) *raftpb.Entry {
	// A message without required fields always marshals.
	data, _ := proto.Marshal(codec.NewConfChange(codec.Command{Kind: codec.CommandForceMembers, Membership: m, Child: child}, raftpb.ConfChangeUpdateNode, 0))
	return &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: &m.Entry.Term, Index: &m.Entry.Index, Data: data}
}

// restartRaft adopts an applied forced membership. That may change several voters at
// once, which RawNode.ApplyConfChange cannot do.
func (r *replica) restartRaft() {
	if r.processReady(); r.node != nil {
		r.log.Append(raftlog.Write{HardState: r.getHardState()}, nil)
		r.stopRaft(phaseLoaded)
		r.startRaft()
		r.observeMembership(r.appliedMembership)
	}
}
