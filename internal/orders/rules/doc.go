// Package rules holds the business rules of the calls that write: whether a request is valid, the mutations
// that it makes, the fence that records a failed condition, and the answer that a stored record or fence
// gives it. The functions do no I/O, and do not depend on how a transaction is run.
//
// Invariants at every snapshot:
//   - An item's stock plus its held and captured units, less releases and refunds, equals initial plus
//     adjusted. The stock counter is negative only after an adjustment that allows a shortfall.
//     So does an account's balance plus its held and captured amounts. Only
//     creation writes initial, only adjustments write adjusted, and their sum
//     fits an int64, so returning stock or funds cannot overflow.
//   - A capture has a commit_ts before the order's expires_at, and an expiry one at or after it.
//     The exception is a restored hold, whose record then marks the capture as late.
//   - An applied request's record and its ledger entries exist together.
//   - An order record and its hold exist together and have the same state.
//   - An order ID or request ID ends with a record or a fence, never both. Every
//     final answer is derived from what the primary has or will have (S7, S35), and is given
//     only to a request with the same contents (S8).
package rules
