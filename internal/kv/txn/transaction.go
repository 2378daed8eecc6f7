package txn

import (
	"errors"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// The errors of the coordinator. Each may be wrapped.
var (
	// ErrOverloaded means that the request was refused before it changed anything.
	ErrOverloaded = errors.New("refused under overload")
	// ErrUnavailable means that the request did not finish; a write may or may
	// not take effect.
	ErrUnavailable = errors.New("outcome unknown")
	// ErrSnapshotOutOfRange means that the oracle has not reached the snapshot,
	// or that garbage collection has passed it.
	ErrSnapshotOutOfRange = errors.New("snapshot out of range")
)

// Transaction is a set of mutations on distinct keys that commit together.
type Transaction struct {
	// Mutations[0] is the primary.
	Mutations []kv.Mutation
	// MayCommitFast lets the first attempt be answered once its locks are durable. The
	// transaction must fit Config.FastLayout, and make no failed condition true again (S16).
	MayCommitFast bool
	// LocksPrimaryFirst costs a round trip, and locks no other key while the primary's shard is unavailable.
	LocksPrimaryFirst bool
	// CommitDeadline, if set, is the lowest commit_ts that gives ErrCommitDeadline.
	CommitDeadline keyspace.Timestamp
	Class          Class
	// Caller, which may be nil, is charged for the transaction's share of an overloaded resource.
	Caller  *flow.Caller
	Handler Handler
}

// Class selects a transaction's admission queue.
type Class uint8

const (
	// ClassInteractive transactions are refused rather than queued for long.
	ClassInteractive Class = iota
	// ClassFaultInjected is ClassInteractive, subject to Config.AbandonRate.
	ClassFaultInjected
	// ClassBulk transactions yield to the others and may queue for longer.
	ClassBulk
	// ClassBatched is ClassInteractive, but does not queue for a shard that has been down for longer than a failover.
	ClassBatched
	// ClassBackground is ClassBulk, but is refused like ClassBatched.
	ClassBackground
)

func (c Class) isBulk() bool { return c == ClassBulk || c == ClassBackground }

// Handler receives a transaction's callbacks on a coordinator loop. They must
// not block.
type Handler interface {
	// BuildFence returns the fence to record at the primary because the
	// condition of Mutations[index] failed with status, or nil to record nothing.
	// It is not called when the primary itself is StatusExists or StatusFenced.
	BuildFence(index int, status kv.Status) []byte
	// Finish is called exactly once.
	Finish(Result)
}

// Prefetcher is a Handler that reads memory which has left the CPU cache. Some time before a call of
// BuildFence or Finish, the coordinator calls Prefetch with depth 0, and later with depth 1.
type Prefetcher interface {
	// Prefetch may read only what it has prefetched at a lower depth.
	Prefetch(depth int)
}

// Result is how a transaction, a Fence or an Inspect ended.
type Result struct {
	// Err is set if there is no Status.
	Err error
	// Status is one of:
	//   - StatusCommitted: this transaction committed at CommitTS;
	//   - StatusExists: the primary has a record, perhaps from an earlier attempt;
	//     Value and CommitTS are its latest version;
	//   - StatusFenced: the primary has the fence in Value durably, or every recovery writes it (S35);
	//   - the failed condition, if BuildFence returned nil, or StatusNotFound from Inspect.
	Status kv.Status
	// IsOwnFence is set if Value equals the fence that this transaction's Handler has built.
	IsOwnFence bool
	CommitTS   keyspace.Timestamp
	// Value is never modified, but holds a whole network message in memory.
	Value []byte
}

// ScanRequest asks for the rows with Start <= Key < End, within one table.
type ScanRequest struct {
	// SnapshotTS is 0 for a fresh snapshot.
	SnapshotTS    keyspace.Timestamp
	Start, End    []byte
	Limit         int
	IncludeFences bool
	Filter        kv.ScanFilter
	// IsUrgent exempts a long scan from yielding to transactions.
	IsUrgent bool
	// SkipsStuckLocks is that of kv.AppendStuckLockFlag.
	SkipsStuckLocks bool
}

// ReadResult is the answer to a Read or a Scan.
type ReadResult struct {
	Err        error
	SnapshotTS keyspace.Timestamp
	// Rows has one row per key of a Read, in the order of the keys. For a Scan it
	// has up to Limit existing rows in key order, and may be short or empty.
	Rows []kv.Row
	// Resume is the Start of a Scan's next call, or nil at the end of its range.
	Resume []byte
	// NextExpiry and SkippedLocks are those of kv.Page.
	NextExpiry   keyspace.Timestamp
	SkippedLocks kv.SkippedLocks
}

// Oracle issues timestamps (S12). It is safe for concurrent use.
type Oracle interface {
	// GetTimestamps reserves count consecutive timestamps, each above every
	// timestamp issued before the call. It retries through failovers, and calls
	// done once, on any loop, with an error only after several seconds.
	GetTimestamps(count int, done func(first keyspace.Timestamp, err error))
	// GetBatchTimestamp returns, in the same way, the one batch_ts of batchID (S17). It is
	// zero if the record has expired or, unless isRecovery, if the oracle refuses to keep one.
	GetBatchTimestamp(batchID keyspace.Timestamp, isRecovery bool, done func(batchTS keyspace.Timestamp, err error))
}

// FastLayout tells a server how to recover the transactions with MayCommitFast.
type FastLayout struct {
	// PrimaryTable holds all their primaries.
	PrimaryTable keyspace.Table
	// ListSecondaryKeys returns the other keys of the transaction that has the lock primary, in the order of its mutations.
	ListSecondaryKeys func(primary *kv.Lock) ([][]byte, error)
	// GetCommitDeadline returns the CommitDeadline of the transaction that writes value to its primary.
	GetCommitDeadline func(value []byte) keyspace.Timestamp
	// BuildFence returns what that transaction's Handler.BuildFence does.
	BuildFence func(primary, value []byte, index int, status kv.Status) ([]byte, error)
}
