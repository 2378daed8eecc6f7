package replica

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
)

// StateMachine is the replicated state of one group. Every method runs on the
// group's loop, and never from inside a call that the machine makes to Group.
type StateMachine interface {
	// Apply applies one committed proposal to memory. The machine may keep data.
	Apply(data []byte)
	// BufferedBytes returns the memory that the next checkpoint would free.
	BufferedBytes() int
	// BeginCheckpoint freezes the state as of the applied index. The cells are
	// iterated in the background while Apply continues. The index of a range's
	// checkpoints only increases, across splits and snapshots too. One
	// checkpoint is in progress at a time.
	BeginCheckpoint(index uint64) storage.Checkpoint
	// FinishCheckpoint hands over a view that includes the frozen cells.
	FinishCheckpoint(view storage.View)
	// ReplaceView hands over a view of the last checkpoint in which runs have merged. No checkpoint is in progress.
	ReplaceView(view storage.View)
	// IsWarming is true while the machine loads its caches, after it has opened.
	// Meanwhile the replica leads only if no other does.
	IsWarming() bool
	// StartLeading is called on a leader once its whole log has applied. Until
	// StopLeading, Apply receives exactly this machine's proposals, in order.
	StartLeading()
	// StopLeading is called before anything else once that no longer holds: the
	// term ended, a proposal was dropped, or a leadership transfer or a split is
	// about to be proposed. Earlier proposals may still commit.
	StopLeading()
	// Close releases the machine's view. It follows StopLeading. A snapshot or a
	// split closes the machine and opens another on the same loop.
	Close()
}

func (r *replica) isWarming() bool { return r.machine != nil && r.machine.IsWarming() }

// MachineFactory opens a state machine from a checkpoint. The state is empty
// for a new group. After a split both sides receive the parent's state, and
// keep what lies in their descriptor's range. The machine owns view.
type MachineFactory func(group Group, state []byte, view storage.View) (StateMachine, error)

// Group is a state machine's handle on its Raft group. Use it only on Loop.
type Group interface {
	Loop() loop.Loop
	// Descriptor returns the applied descriptor. Its range is constant for the
	// life of one state machine.
	Descriptor() keyspace.Descriptor
	// Leader returns the leader's address, empty if unknown, and the current term.
	Leader() (address keyspace.Address, term uint64)
	// Propose appends a copy of non-empty data to the log. It may be called only between
	// StartLeading and StopLeading. If the proposal is dropped, so are all later
	// ones, and StopLeading follows.
	Propose(data []byte)
	// Confirm calls done once a quorum has confirmed this leadership in a round
	// that began after the call, and every earlier proposal has applied (S5).
	// Calls complete in order. After StopLeading, done is never called.
	Confirm(done func())
	// GetAppliedIndex returns the index of the last applied entry, which during Apply is that proposal's.
	GetAppliedIndex() uint64
	// HasLaggingFollower reports whether a leader's bulk writes should wait, so that no working follower needs a snapshot.
	HasLaggingFollower() bool
	// ObserveCommit takes in an entry that a client knows to be committed. A replica without
	// a leader that lacks it stores it, and does not lead or survive without it (R4).
	ObserveCommit(term, index uint64)
	// Fail closes the machine. If err is storage.ErrCorrupt, or a storage.ErrUnreadable that
	// lasts, the replica is rebuilt from its peers. Otherwise it restarts from its checkpoint.
	Fail(err error)
}
