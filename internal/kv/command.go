package kv

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// Op is the operation of a command. Repeating any of them is safe.
type Op uint8

const (
	// OpPrewrite checks the condition of Command.Lock and takes the lock. If an
	// older transaction holds the key it answers StatusBlocked.
	OpPrewrite Op = iota + 1
	// OpPrewriteFirst is OpPrewrite for an attempt that holds no lock, and may
	// therefore wait for any other.
	OpPrewriteFirst
	// OpCommitPrimary commits the attempt if its lock is still there (S2).
	OpCommitPrimary
	// OpRollbackPrimary rolls the attempt back unless it has committed (S4). It waits
	// for the attempt's fast lock to settle (S23).
	OpRollbackPrimary
	// OpCommitSecondary commits the attempt's lock, if there is one.
	OpCommitSecondary
	// OpRollbackSecondary removes the attempt's lock and queued prewrites.
	OpRollbackSecondary
	// OpFence records Value as the key's fence unless it has a record or a fence
	// (S6). StartTS, if set, is the caller's own attempt, whose commit it reports. It waits for another's fast lock (S23).
	OpFence
	// OpInspect returns the key's latest version or its fence. It waits for a fast lock (S23).
	OpInspect
	// OpRestore writes the encoded row in Value if the key is absent.
	OpRestore
	// OpRead returns the row at snapshot StartTS (S11). Value is from AppendPushTS.
	OpRead
	// OpScan returns a Page of rows from Key on, at snapshot StartTS. Value is an
	// encoded ScanBounds, followed by AppendPushTS.
	OpScan
	// OpSetSafePoint refuses prewrites and reads below StartTS, and returns the
	// end of the shard's range once no lock below it is left (S13).
	OpSetSafePoint
	// OpCollectGarbage allows the history below StartTS to be dropped, and returns
	// the end of the shard's range.
	OpCollectGarbage
	// OpGetStatistics returns the encoded ShardStatistics.
	OpGetStatistics
	// OpCheck answers as OpPrewrite would, with StatusBlocked in place of any wait. It takes no lock.
	OpCheck
	// OpPrewriteFast is OpPrewrite for a fast attempt. The reply's CommitTS is the
	// lock's MinCommitTS, which is zero if the leader has made it classic (S19). A failed reply
	// has a Slot if the leader has logged the failure (S35).
	OpPrewriteFast
	// OpCommitAnswered commits the primaries in the CommitList in Value, for which no caller waits. The
	// reply's Value has the index of each whose lock is not there, as a uvarint. Key is their highest position.
	OpCommitAnswered
	// OpAbort is an OpRollbackPrimary that also removes a fast lock, and returns any fence. Only the
	// attempt's coordinator (S22) and its recovery (S24) may use it.
	OpAbort
	// OpCloseAttempt lets attempt StartTS get no further fast lock in the shard. The
	// reply's CommitTS is the MinCommitTS of its lock on Key, or zero (S24). Its Status is that of a logged failure, if there is one.
	OpCloseAttempt
	// OpCloseOldAttempts closes every attempt up to StartTS, and returns the end of
	// the shard's range once none of them has a lock (S25).
	OpCloseOldAttempts
	// OpSetExpiryCursor raises the shard's expiry cursor to StartTS, and returns the end of its range.
	OpSetExpiryCursor
	// OpWithdraw closes attempt StartTS, removes its lock on Key and answers StatusRolledBack. It answers
	// StatusConflict if a recovery may have closed the attempt. Only its coordinator may use it (S30).
	OpWithdraw
	// OpCommitAwaited is an OpCommitSecondary for which a caller waits.
	OpCommitAwaited
	// OpCommitSecondaries is an OpCommitSecondary for each lock in the CommitList in Value. Key is their highest position.
	OpCommitSecondaries
	// OpReject replaces the attempt's primary lock with the fence in Value. Without that lock it answers as
	// OpAbort does. It is for a rejection that the votes have decided, so no caller waits for it (S35).
	OpReject
	// OpSeal logs that every attempt up to StartTS has settled in the shard, and returns the end of its
	// range. OpCloseOldAttempts must have succeeded first. It gives StatusMismatch if the shard lacks the seal of the uint64 in Value.
	OpSeal
	// OpRestoreList is an OpRestore for each row of the RestoreList in Value. The reply's Value has the
	// index of each row that needs an OpRestore of its own, as a uvarint. Key is that of the first row.
	OpRestoreList
	// OpReadSettled returns a SettledRow for each key of the KeyList in Value, at a snapshot up to StartTS. It waits for no lock (S40).
	OpReadSettled
	// OpEndReservation says that the primary key in Value has an outcome. No lock of its attempts on Key reserves
	// units from then on (S34), but all of them stay.
	OpEndReservation
	opCount
)

// IsPrewrite reports whether the operation takes a lock.
func (o Op) IsPrewrite() bool { return o <= OpPrewriteFirst || o == OpPrewriteFast }

// HasMutation reports whether the operation carries a whole Lock.
func (o Op) HasMutation() bool { return o.IsPrewrite() || o == OpCheck }

// IsCommit reports whether the operation carries a CommitTS.
func (o Op) IsCommit() bool {
	return o == OpCommitPrimary || o == OpCommitSecondary || o == OpCommitAwaited
}

// IsCommitList reports whether the operation carries a CommitList.
func (o Op) IsCommitList() bool { return o == OpCommitAnswered || o == OpCommitSecondaries }

// IsRollback reports whether the operation rolls back a primary or a secondary.
func (o Op) IsRollback() bool {
	return o == OpRollbackPrimary || o == OpRollbackSecondary || o == OpAbort
}

// IsSecondary reports whether the operation commits or rolls back a secondary.
func (o Op) IsSecondary() bool {
	return o == OpCommitSecondary || o == OpRollbackSecondary || o == OpWithdraw || o == OpCommitAwaited
}

// IsBackground reports whether the operation follows its transaction's answer.
func (o Op) IsBackground() bool {
	return o.IsSecondary() && o != OpCommitAwaited || o.IsCommitList() || o == OpReject
}

// IsRead reports whether the operation returns rows of a snapshot.
func (o Op) IsRead() bool { return o == OpRead || o == OpScan }

// RequestID pairs a command with its reply, within one router session.
type RequestID uint64

// NoReply is the ID of a command that needs no reply. No request has this ID.
const NoReply RequestID = 0

// WaitNotice is set in the ID of a reply that only says that the command waits for
// a lock. No request has such an ID.
const WaitNotice RequestID = 1 << 63

// Command is a request to the shard that holds Key. Operations without a
// mutation use only Key, StartTS and Value of the embedded Lock.
type Command struct {
	ID RequestID
	Op Op
	Lock
	CommitTS keyspace.Timestamp
	// HasWaited is set if one of the attempt's prewrites waited for a lock.
	HasWaited bool
	// MayBeRepeat marks a prewrite of stock whose sender has not found the primary free. Its lock never reserves units (S34).
	MayBeRepeat bool
	// QueuedAtSlot is set by the leader to the slot of its last lock when the command began to wait.
	QueuedAtSlot LockSlot
	// IsPushed is set by the leader once its commit floor is from after the command's arrival.
	IsPushed bool
	// Encoded is set by Decode.
	Encoded EncodedMutation
}
