// Package budget keeps a gateway within its memory and its limits on connections, streams and calls. It knows no protocol.
//
// A [ConnectionLimiter] gives each connection its part of the [Pool]. Each [Call] and reply is a [Reservation] in that
// part. Memory is reserved before a request is read, and stays reserved until its work has ended and its reply has been
// written. The costs are upper estimates. See journal/memory.md.
package budget
