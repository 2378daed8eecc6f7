package kv

// Status is a shard's answer to a command. A logged failure stores one, so the values must not change.
type Status uint8

const (
	// StatusOK means that the command took effect.
	StatusOK Status = iota + 1
	// StatusCommitted means that the attempt committed at the reply's timestamp.
	StatusCommitted
	// StatusRolledBack means that the attempt can never commit.
	StatusRolledBack
	// StatusExists means that the key has a version, which the reply carries,
	// or is an existing counter.
	StatusExists
	// StatusFenced means that the key has a fence, which the reply carries.
	StatusFenced
	// StatusNotFound means that the key does not exist.
	StatusNotFound
	// StatusMismatch means that the latest version, or a counter's Gate, differs from Expected.
	StatusMismatch
	// StatusOutOfBounds means that Delta would cross Bound however the current
	// locks settle.
	StatusOutOfBounds
	// StatusConflict means that this start_ts is too old; a new attempt may succeed.
	StatusConflict
	// StatusBlocked means that an older transaction holds the key and that the
	// attempt must release its locks before it waits.
	StatusBlocked
	// StatusBelowSafePoint means that the snapshot is no longer retained.
	StatusBelowSafePoint
	// StatusWrongShard means that the key is outside the shard's range.
	StatusWrongShard
	// StatusTimeout is the router's answer to a command that no shard answered
	// before its deadline. The command may still take effect.
	StatusTimeout
	// StatusInvalid means that a field of the command is outside its limits. The
	// command had no effect, and repeating it will not help.
	StatusInvalid
	// StatusClosed means that the counter's Gate refuses the decrement, or that the key has ClosedValue.
	StatusClosed
	// StatusReserved means that a stock decrement fits only if other transactions' locks
	// settle in its favor, and does not wait for them (S34).
	StatusReserved
	// StatusDeferred means that a prewrite with MayBeRepeat meets its condition, but gets no lock because
	// the stock is scarce. It is to be repeated without that flag (S34).
	StatusDeferred
)

// IsFailedCondition reports whether a secondary's prewrite with this status breaks a rule of its transaction.
func (s Status) IsFailedCondition() bool {
	return s == StatusOutOfBounds || s == StatusReserved || s == StatusNotFound || s == StatusMismatch || s == StatusClosed
}
