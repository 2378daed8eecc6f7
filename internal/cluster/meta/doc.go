// Package meta is the control plane: the metadata Raft group, its client, and the
// agent through which every storage node reports to it. Packages bootstrap and admin have the operator's commands.
//
// The group replicates the nodes, the shard directory, the next shard ID, the
// oracle's bound and batch records, the safe point and the version. Liveness, snapshot
// holds and placement steps in flight exist only on its leader, which rebuilds them from heartbeats.
//
// Invariants:
//   - A shard's own Raft log decides its range and members. The directory follows
//     the leaders' reports and never moves to a lower epoch or term.
//   - A shard ID is durable before a split uses it, and is never reused.
//   - The safe point stays at or below every timestamp that was issued or held
//     during the last Config.Retention of monotonic time.
//   - A leader serves nothing before the group has logged this binary's version.
//   - No process takes its cluster ID from an address. A server without one exchanges only
//     metadata messages, until a cluster lists its node ID.
//
// The metadata group's loop owns machine and leader. The client's loop owns the
// open calls and the agent.
package meta
