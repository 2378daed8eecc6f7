// Package shard serves a data shard: it hosts mvcc.State as a Raft state
// machine and, on the leader, evaluates commands, queues those that must wait,
// and settles stale locks through their primaries.
//
// Everything of one shard runs on its replica's loop. Only disk reads leave it.
//
// A command goes through these stages, each in its own file:
//
//	leader.go      decode, then evaluate against the leader's view
//	loader.go      first read the key's history, if the view lacks it
//	wait_queue.go  wait, if a lock conflicts
//	barrier.go     hold the reply until a quorum confirms it (S5)
//
// Reads (read.go) wait for the locks that they meet, pass the same barrier, and
// then run in memory or in the background. settled_read.go reads below the locks
// instead. settlement.go asks the primary about locks that block for too long, or
// that their coordinator has overtaken (overtaken_locks.go). resolution.go makes
// those calls, and stuck_locks.go isolates the locks for which they get no answer.
//
// A leader value lives for one leadership. When that ends it is discarded with
// its view and every unreleased reply.
package shard
