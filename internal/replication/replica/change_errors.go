package replica

import "errors"

// The errors of ApplyChange. After ErrNotLeader or ErrTimeout the change may
// still take effect.
var (
	// ErrNotLeader also answers a request to demote, remove or replace the leader, which
	// first transfers its leadership: repeat the request on the next leader.
	ErrNotLeader = errors.New("this node does not lead the shard")
	// ErrStaleEpoch reports that the descriptor has changed, possibly by this change.
	ErrStaleEpoch = errors.New("the shard's epoch differs from the change's")
	// ErrChangeInProgress reports another unfinished change of the shard.
	ErrChangeInProgress = errors.New("another change of the shard is in progress")
	// ErrNotCaughtUp reports a target that is unreachable or lags, or a change
	// that would leave the shard without a live quorum.
	ErrNotCaughtUp = errors.New("the members that the change needs are not caught up")
	// ErrInvalidChange reports a change that does not fit the descriptor.
	ErrInvalidChange = errors.New("invalid change")
	// ErrTimeout reports that Config.ChangeTimeout passed.
	ErrTimeout = errors.New("the change timed out")
)
