package flow

import "time"

// Other packages apply these timeouts. They are here because the limits must fit them.
const (
	// TransactionTimeout leaves room for a failing oracle call within the 20 s in
	// which every order gets its result.
	TransactionTimeout = 12 * time.Second
	// SweepAge is the age at which a leader settles a lock that blocks no one.
	SweepAge = 3 * time.Second
	// WaiterTimeout is how long a leader keeps a waiter that is not resent.
	WaiterTimeout = 2500 * time.Millisecond
	// SilenceTimeout is how long a leader may leave commands unanswered before it is suspect.
	SilenceTimeout = 200 * time.Millisecond
	// FailoverTimeout is the silence within which a busy shard has replaced its leader.
	FailoverTimeout = 400 * time.Millisecond
)
