// Package recovery decides how a Raft group survives disks that come back empty,
// old or damaged. It performs no I/O: package replica feeds it state and carries
// out its decisions. internal/replication/README.md states the rules that the comments cite.
//
//   - ClassifyAbsence says whether a node may create a member that it lacks (S14).
//   - Rejoin keeps a restarted replica out of Raft until its peers have told it
//     what it may have promised (S15).
//   - CheckDeparture and IsSendSuppressed let a voter leave without taking the second copy
//     of a commit with it (S26).
//   - HistoryTracker decides what a replica may take from a peer that may run on a
//     copy of the cluster (S28).
//   - NewPlan chooses the survivor of a group that cannot elect a leader, and Run
//     carries out that plan through the servers (S27).
//
// No decision depends on a clock, and no stored record can allow a plan (R3).
package recovery
