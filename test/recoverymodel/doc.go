// Package recoverymodel checks package recovery in small models of a cluster.
//
// The tests have their own abstract Raft, disks and faults, and take every recovery
// decision from package recovery. They search for a violation of the rules R1 to R6
// of internal/replication/README.md: breadth-first in small bounds, and by seeded walks in larger
// ones. Each weakened rule must give a counterexample.
//
// A server that is down, paused or partitioned takes no step, and a timeout may fire
// at any step. journal/recovery-model.md lists the other abstractions.
package recoverymodel
