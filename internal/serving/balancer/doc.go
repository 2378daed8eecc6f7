// Package balancer chooses the gateway of each request, for the Go client and the load generator.
// clients/typescript/src/balancer.ts has the same rule, and journal/gateway-selection.md describes it.
//
// A client uses a few active gateways, and sends each request to the less loaded of two. A gateway whose requests
// are late more often than the others' loses share, and a standby with twice its share replaces it. Standbys
// get a few requests as probes. The package does no I/O and starts no goroutine: Select ends each interval.
package balancer
