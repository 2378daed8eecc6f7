// Package txn is Percolator's client: the coordinator of transactions, snapshot
// reads, lock resolution and garbage collection. It knows keys, values and
// counters, and nothing about orders.
//
// A Coordinator spreads its work over a few workers. Each is one loop with its
// own router, timestamp batches and admission queue, and owns its transactions
// from start to end. A transaction is a state machine that replies drive
// (attempt.go): it has no goroutine, timer or context.
//
// The coordinator holds no state that safety depends on, and may stop at any
// step. Its obligations are:
//   - S1: a commit_ts comes from an oracle call made after the attempt's last
//     lock was acknowledged.
//   - S2: secondaries commit only after the primary has.
//   - S3: once the primary's commit may have been sent, only the primary's
//     answer can cause a rollback.
//   - S21, S22, S35: a fast attempt is answered from its locks only if all are fast,
//     or if all before a logged failure are. In any other case, and for its
//     secondaries, the primary's reply decides.
//   - S7: any other result is either the primary's answer or an error.
package txn
