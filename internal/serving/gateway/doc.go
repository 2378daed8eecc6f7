// Package gateway is the stateless process that serves the public API over gRPC
// and HTTP/JSON, and coordinates its transactions.
//
// Both protocols call the methods in services.go, so each call has one role
// check and one admission check. Invariants:
//   - Every order that a stream has accepted gets exactly one result, unless the
//     client disconnects first.
//   - A callback from a coordinator loop never waits for a client. A stream whose
//     client does not read stops accepting orders instead.
//   - Memory for a request is reserved before the request is read, and stays reserved until
//     its work has ended and its reply has been written (memory.go).
//   - No call reads or writes a partly restored cluster.
//   - A caller that disconnects does not stop its transaction.
package gateway
