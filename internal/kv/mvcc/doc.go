// Package mvcc is a shard's state: locks, versions, counters and fences. It has
// no network, clock or goroutine.
//
// State is what every replica holds. It changes only by applying log entries,
// which are lists of effects: a follower evaluates nothing and reads nothing from
// disk. Locks live in numbered slots; committed data is appended to a write buffer,
// which a checkpoint sorts into the store. The rows that a placement reads also
// stay resident (resident_rows.go).
//
// Evaluator exists only on the leader, for one term. It applies the per-key
// rules (one file each: prewrite, commit, rollback, fence) to a view that
// includes its own unapplied entries, and records the effects.
//
// Reader is an immutable view of State for background work.
//
// Invariants:
//   - A key that has a lock, or a write that State has not applied, has a Row
//     in the Evaluator. Any other key can therefore be loaded from State.
//   - A resident row is the latest applied cell of its key.
//   - A primary records a commit or a rollback for a start_ts, never both.
//   - A primary has versions or a fence, never both.
//   - Every cell of a counter holds the sum of all deltas applied up to it, so
//     the newest cell alone gives the latest value, and a snapshot is that value
//     minus the deltas above the snapshot.
//   - A malformed cell is storage.ErrCorrupt. The store's errors pass unchanged.
package mvcc
