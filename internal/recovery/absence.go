package recovery

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/keyspace"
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

// ClassifyAbsence explains why process lacks replica id of m. heldRanges are those
// of the process's replicas that can still apply entries.
func ClassifyAbsence(m Membership, id keyspace.ReplicaID, process ProcessID, heldRanges []keyspace.Range) Absence {
	switch {
	case id == m.NextReplicaID-1 && m.NamedProcess == process:
		return AbsenceNamed
	case m.Epoch == 1:
		return AbsenceInitial
	case slices.ContainsFunc(heldRanges, m.Range.Overlaps):
		return AbsenceBeforeSplit
	default:
		return AbsenceLost
	}
}
