// Package health decides which servers and links are degraded. It performs no I/O, and
// its types, except Classifier, are not safe for concurrent use. See journal/degraded-servers.md.
//
// An Observer times probes on one process's connections, suspects the servers that
// answer much later than the others, and finds relays to them. Its Report travels in
// every probe. Each server's Classifier combines the reports into a View, so no classification has
// to pass through the degraded machine or the metadata leader.
//
// A classification selects only a leader or a path. A wrong one costs time, never an answer (S5).
package health
