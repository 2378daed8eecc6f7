// Package client is the Go client of the Jorvik order store.
//
// Create one [Client] per process and share it. It batches concurrent orders onto one stream per
// gateway, retries each order under its own ID, and fails over when a gateway dies or stops
// responding.
//
// # Outcomes
//
// An order ends with one of five statuses. [StatusCommitted], [StatusRejected] and [StatusAborted]
// are outcomes: they are durable, and every later call for that order ID returns the same one.
// [StatusRefused] means that this call had no effect. [StatusUnknown] means that the order may have
// committed or may still commit: place it again under the same ID, or call [Client.ResolveOrder].
//
// A committed order has a state too: held, then captured, cancelled or expired. A repeated call for a cancelled
// order still returns StatusCommitted, so check [Result.State] before you confirm an order.
//
// # Errors
//
// An error from a gateway keeps its gRPC code, which status.Code returns. The error of a write that
// may have taken effect also matches [ErrUnknown]. Every method is safe to repeat, and only a
// restore that has finished refuses its repeat.
//
// # Invariants
//
// A pending order is owned by exactly one of a sender's queue, a stream's batch or the retry queue.
// Whoever removes it from there, under that owner's mutex, must requeue or finish it, so its callback
// runs exactly once. No mutex is held during a callback. An order is reported as refused only if
// every one of its sends was refused, or if its ID belongs to a different order.
package client
