// Package registry knows which replicas a node has or had, and where their stores are. A replica's registration is
// its metadata in the Raft log, and becomes its tombstone when it is removed.
//
// # Invariants
//
//   - A shard has at most one tombstone. No replica with its ID or a lower one is created again.
//   - A store is deleted only after its tombstone is durable, and the next Open finishes an interrupted deletion.
//   - A corrupt replica's store is retired and its log retained, since either may be the last copy of a commit (S14).
//     The caller says when the group no longer needs them.
package registry
