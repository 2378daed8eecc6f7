package recovery

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// Absence is why a node has neither the replica that a membership lists on it
// nor that replica's tombstone (S14).
type Absence uint8

const (
	// AbsenceLost means that the replica will never exist on this disk. An earlier
	// process may have had it, so creating it again could revive an obsolete group.
	AbsenceLost Absence = iota
	// AbsenceNamed means that the membership names this process, which creates the
	// replica and skips S15.
	AbsenceNamed
	// AbsenceInitial means that the group is as the cluster's creation left it. The node
	// creates that state, which is no worse than an old disk, and runs S15.
	AbsenceInitial
	// AbsenceBeforeSplit means that a local replica still holds the range, and may create it.
	AbsenceBeforeSplit
)

// HeldRange is the range of a replica that can still apply entries. A child that it splits off gets its ID.
type HeldRange struct {
	keyspace.Range
	Replica keyspace.ReplicaID
}

// ClassifyAbsence explains why process, which has heldRanges, lacks replica id of m.
func ClassifyAbsence(m Membership, id keyspace.ReplicaID, process ProcessID, heldRanges []HeldRange) Absence {
	switch {
	case id == m.NextReplicaID-1 && m.NamedProcess == process:
		return AbsenceNamed
	case m.Epoch == 1:
		return AbsenceInitial
	case slices.ContainsFunc(heldRanges, func(held HeldRange) bool { return held.Replica == id && held.Overlaps(m.Range) }):
		return AbsenceBeforeSplit
	default:
		return AbsenceLost
	}
}
