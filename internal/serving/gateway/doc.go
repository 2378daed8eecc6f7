// Package gateway is the stateless process that serves the public API, and coordinates its transactions.
//
// Packages grpcapi and httpapi both call the methods in services.go, so each call has one role check and one
// admission check. Package budget bounds their memory. Invariants:
//   - No call reads or writes a partly restored cluster.
//   - A caller that disconnects does not stop its transaction.
package gateway
