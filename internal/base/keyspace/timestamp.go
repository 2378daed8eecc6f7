package keyspace

import "time"

// LogicalBits is the width of a timestamp's logical counter.
const LogicalBits = 18

// MaxClockLag bounds how far a new timestamp trails synchronized clocks.
const MaxClockLag = 2 * time.Second

// Timestamp is Unix milliseconds followed by a logical counter. The oracle
// issues each value at most once, in increasing order. Zero means none.
type Timestamp uint64

// NewTimestamp returns the first timestamp of the millisecond that holds t.
func NewTimestamp(t time.Time) Timestamp { return Timestamp(max(t.UnixMilli(), 0)) << LogicalBits }

// Time returns the physical part of the timestamp.
func (t Timestamp) Time() time.Time { return time.UnixMilli(int64(t >> LogicalBits)) }

// MoveBelow returns the highest timestamp below limit that has the logical counter of t, and therefore its band.
// limit is at most t, and at least one millisecond.
func (t Timestamp) MoveBelow(limit Timestamp) Timestamp {
	return t - ((t-limit)>>LogicalBits+1)<<LogicalBits
}
