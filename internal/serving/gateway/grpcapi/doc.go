// Package grpcapi serves a gateway's services over gRPC, within its budget, and implements the PlaceOrders stream.
//
// Invariants:
//   - Every order that a stream has accepted gets exactly one result, unless the client disconnects first.
//   - A callback from a coordinator loop never waits for a client. A stream whose client does not read stops
//     accepting orders instead.
package grpcapi
