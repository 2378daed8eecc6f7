package recovery

import (
	"cmp"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// EntryID identifies a log entry, and with it the log that ends there.
type EntryID = keyspace.EntryID

// CompareEntries orders last entries as Raft orders logs.
func CompareEntries(a, b EntryID) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

func chooseNewer(a, b EntryID) EntryID {
	if CompareEntries(b, a) > 0 {
		return b
	}
	return a
}

// ProcessID is a random number that identifies one run of a node's process.
type ProcessID uint64

// Membership is a committed descriptor.
type Membership struct {
	keyspace.Descriptor
	// Entry is the log entry that committed the descriptor, or zero if unknown.
	Entry EntryID
	// NamedProcess alone may create replica NextReplicaID-1 (S14). It may be zero.
	NamedProcess ProcessID
}

// Log describes a Raft log without its data.
type Log struct {
	// Start is the last entry that has been truncated. It is committed.
	Start EntryID
	// TermEnds holds the last retained entry of each term, in order.
	TermEnds []EntryID
}

// GetLast returns the last entry, which may be Start.
func (l Log) GetLast() EntryID {
	if len(l.TermEnds) == 0 {
		return l.Start
	}
	return l.TermEnds[len(l.TermEnds)-1]
}

// Contains reports whether the log has entry, or a checkpoint has replaced it.
func (l Log) Contains(entry EntryID) bool {
	if entry.Index < l.Start.Index {
		return entry.Term <= l.Start.Term
	}
	return l.getEntry(entry.Index) == entry
}

// getEntry returns zero if index is before Start or after the last entry.
func (l Log) getEntry(index uint64) EntryID {
	if index == l.Start.Index {
		return l.Start
	}
	position := slices.IndexFunc(l.TermEnds, func(end EntryID) bool { return end.Index >= index })
	if index < l.Start.Index || position < 0 {
		return EntryID{}
	}
	return EntryID{Index: index, Term: l.TermEnds[position].Term}
}

// FindCommonIndex returns the last index at which both logs have the same entry.
// It reports false if source cannot continue l, because it has truncated too much.
func (l Log) FindCommonIndex(source Log) (index uint64, isFound bool) {
	// The logs can diverge only where a term ends in one of them.
	for _, entry := range slices.Concat([]EntryID{l.Start, source.Start}, l.TermEnds, source.TermEnds) {
		if entry.Index > index && l.getEntry(entry.Index) == entry && source.getEntry(entry.Index) == entry {
			index = entry.Index
		}
	}
	return index, index > 0
}

// State is what a replica knows of itself.
type State struct {
	Term uint64
	Log  Log
	// Commit is the last entry of Log that is known to be committed.
	Commit EntryID
	// Membership is the newest that the replica has heard of. Log may lack its entry.
	Membership Membership
	// Pending holds the descriptors of the entries after Commit, in order.
	Pending []keyspace.Descriptor
	// RecordedCommit is the shard's entry of CommitRecords, as the replica has fetched it in this process, or zero.
	RecordedCommit EntryID `json:",omitzero"`
}

// listRequiredVoters returns the voters of known and, transitively, those of the
// newer descriptors in the logs of the voters and in initial.
func listRequiredVoters(known keyspace.Descriptor, initial []keyspace.Descriptor, getPending func(keyspace.ReplicaID) []keyspace.Descriptor) []keyspace.Replica {
	required := known.ListVoters()
	addPendingVoters := func(pending []keyspace.Descriptor) {
		for _, descriptor := range pending {
			for _, voter := range descriptor.ListVoters() {
				if descriptor.Epoch > known.Epoch && !slices.Contains(required, voter) {
					required = append(required, voter)
				}
			}
		}
	}
	addPendingVoters(initial)
	for i := 0; i < len(required); i++ {
		addPendingVoters(getPending(required[i].ID))
	}
	return required
}
