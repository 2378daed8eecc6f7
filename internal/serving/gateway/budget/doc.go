// Package budget keeps a gateway within its memory and its limits on connections, streams and calls. It knows no protocol.
//
// A [ConnectionLimiter] gives each connection its part of the [Pool]. Each [Call] and reply is a [Reservation] in that
// part. Memory is reserved before a request is read, and stays reserved until its work has ended and its reply has been
// written. A request is read completely, in a separate input pool, before it waits for the memory of its work.
// The costs are upper estimates. See journal/limits.md.
package budget
