// Package order is the entry to the public API's calls, on top of transactions. It assembles the
// packages write, query, feed and restore.
//
// Those are deterministic (see package loop). Their calls never block, may
// come from any goroutine, and call done exactly once, before they return if
// the request is invalid. Errors are gRPC status errors. A request must not be
// modified until its call is done.
package order
