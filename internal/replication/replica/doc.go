// Package replica hosts many etcd Raft groups on one node, for any StateMachine.
// internal/replication/README.md states its rules.
//
// # Loops
//
// Each replica has one loop, shared by Raft, apply and the machine. A task
// steps Raft and schedules one flush, which sends messages, starts the log
// write and applies. The host loop sends node heartbeats, detects failures and
// schedules checkpoints; it reads only what replicas publish. Work on a store
// runs in the background, one operation per replica at a time.
//
// # Invariants
//
//   - A vote, a vote request and an acknowledgement leave the node only after
//     the log write that they depend on is durable.
//   - A checkpoint holds the machine's state, the applied entry and the
//     membership atomically. The log is truncated only up to a durable one.
//   - A snapshot, a split and a failed store operation all end in the recovery
//     path: open the store, align the log with it, and continue.
//   - A replica's registration is durable before its store exists, and its
//     tombstone before the store is deleted. A replica ID is used once per node.
//   - A store is deleted only when a committed membership excludes its replica.
//     A corrupt replica's log is deleted only when a leader has committed without it.
//   - A replica sends no Raft message until every other voter has responded, and no
//     message is accepted from a process whose successor has been heard (S15).
//   - Package recovery decides who may be created, vote, leave or survive. Whatever
//     stops Raft also ends a recovery's stop, and so voids its plan (S27).
//   - A peer's silence or broken connection only starts elections. No safety
//     property depends on a clock.
//
// # Locks
//
// The mutex of peer.Sessions precedes Host.mutex, which precedes
// replica.statusMutex, the registry's mutex and the Raft log's locks.
package replica
