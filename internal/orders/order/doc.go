// Package order implements the public API on top of transactions: it defines
// the keys and records, and the mutations that each call makes.
//
// The package is deterministic (see package loop). Its calls never block, may
// come from any goroutine, and call done exactly once, before they return if
// the request is invalid. Errors are gRPC status errors. A request must not be
// modified until its call is done.
//
// Invariants at every snapshot:
//   - An item's stock plus its held and captured units equals initial plus adjusted.
//     So does an account's balance plus its held and captured amounts. Only
//     creation writes initial, only adjustments write adjusted, and their sum
//     fits an int64, so returning stock or funds cannot overflow.
//   - A capture has a commit_ts before the order's expires_at, and an expiry one at or after it.
//   - An order record and its hold exist together and have the same state.
//   - An order ID or request ID ends with a record or a fence, never both. Every
//     final answer is derived from what the primary returned (S7), and is given
//     only to a request with the same contents (S8).
package order
