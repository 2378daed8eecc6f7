package kv

import "github.com/jorvik-market/jorvik/internal/base/keyspace"

// Lock is one attempt's claim on one key.
type Lock struct {
	Attempt
	Mutation
	// Primary is the transaction's primary key, or empty if that is Key.
	Primary []byte
}

// LockSlot numbers a shard's locks. A lock keeps its slot until it settles, also through a
// change of leader or a split. A leader counts them up from above all that are in use.
type LockSlot uint64

// Attempt is the part of a Lock that a transaction's attempts do not share.
type Attempt struct {
	StartTS keyspace.Timestamp
	// Priority is the start_ts of the transaction's first attempt, or more for a cart; lower is older.
	Priority keyspace.Timestamp
	// BatchID is set on the primary of a fast attempt (S17).
	BatchID keyspace.Timestamp
	// MinCommitTS is set by the leader if it makes the lock fast (S19).
	MinCommitTS keyspace.Timestamp
	// RetryCount is the number of earlier attempts. Each doubles the lock's
	// minimum timeout.
	RetryCount uint8
	// Failure, unless zero, makes the lock a logged failure: the failed condition of a fast attempt's
	// secondary. It is settled as a lock is, but blocks nothing and never commits (S35).
	Failure Status
	// LeadingKeyIndex is set with BatchID. It is the index of the mutation whose key votes first (S35). It is
	// zero only in a lock of directory formats 1 to 3.
	LeadingKeyIndex uint16
}

// Settlement is how an attempt ends: with a commit, with a fence at its primary, or with a rollback if it is zero.
type Settlement struct {
	CommitTS keyspace.Timestamp
	Fence    []byte
}

// GetPrimary returns the key that decides the attempt.
func (l *Lock) GetPrimary() []byte {
	if len(l.Primary) == 0 {
		return l.Key
	}
	return l.Primary
}

// SetMutation decodes encoded into the lock, which then aliases it, and reports whether it is a valid lock's.
func (l *Lock) SetMutation(encoded EncodedMutation) (isValid bool) {
	l.Primary, isValid = encoded.Decode(&l.Mutation)
	if isValid && l.Kind == SetGate {
		_, err := DecodeGate(l.Value)
		isValid = err == nil
	}
	return isValid && Insert <= l.Kind && l.Kind <= AddUnbounded && IsValidKey(l.GetPrimary()) && (!l.Kind.hasDelta() || l.hasValidValue())
}
