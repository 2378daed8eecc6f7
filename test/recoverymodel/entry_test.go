package recoverymodel

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

const maxServerCount = 5

// serverSet has one bit per server. A server has a fixed address, and at most one replica per group.
type serverSet uint8

func makeSet(server int) serverSet             { return 1 << server }
func (set serverSet) has(server int) bool      { return set&makeSet(server) != 0 }
func (set serverSet) count() int               { return bits.OnesCount8(uint8(set)) }
func isMajority(actual, voters serverSet) bool { return 2*(actual&voters).count() > voters.count() }

func (set serverSet) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := set; rest != 0; rest &= rest - 1 {
			if !yield(bits.TrailingZeros8(uint8(rest))) {
				return
			}
		}
	}
}

const serverNames = "ABCDE"

func getAddress(server int) keyspace.Address { return keyspace.Address(serverNames[server : server+1]) }
func getServer(address keyspace.Address) int { return int(address[0] - serverNames[0]) }

// makeID numbers a server's identities, processes and tokens. The result is not zero.
func makeID(server int, count uint8) uint64 { return uint64(server+1)<<8 | uint64(count) }

// groupID is parentGroup, or childGroup for the shard that its split creates.
type groupID uint8

const (
	parentGroup groupID = iota
	childGroup
	groupCount
)

var (
	unsplitRange = keyspace.Range{Start: 0, End: 2}
	splitRanges  = [groupCount]keyspace.Range{{Start: 0, End: 1}, {Start: 1, End: 2}}
)

// configuration is a comparable form of recovery.Membership.
type configuration struct {
	replicaIDs, identities [maxServerCount]uint8
	voters, learners       serverSet
	// incoming and outgoing each hold one voter during a replacement, and are empty otherwise.
	incoming, outgoing   serverSet
	epoch, nextReplicaID uint8
	isSplit              bool
	namedProcess         recovery.ProcessID
}

func (c *configuration) getMembers() serverSet { return c.voters | c.learners }

// isQuorum is Raft's rule for a joint configuration. Outside one, both halves are equal.
func (c *configuration) isQuorum(actual serverSet) bool {
	return isMajority(actual, c.voters&^c.incoming) && isMajority(actual, c.voters&^c.outgoing)
}

// entryID indexes an entryTable. The entries of a group form a tree, so an ID also
// denotes the log that ends with it. Zero is the empty log.
type entryID uint16

// entryKey is the content of an entry. Its configuration is the newest of its log.
type entryKey struct {
	configuration
	// origin is the parent's split entry if this is a child's first entry.
	parent, origin entryID
	// proposer tells apart the entries of two leaders of one term.
	proposer recovery.ProcessID
	group    groupID
	id       recovery.EntryID
	// isForced marks a recovery's entry, which may narrow the range but creates no child.
	isForced bool
}

type entry struct {
	entryKey
	// membership is the log's newest membership entry, and split its split entry or zero.
	membership, split entryID
	// memberships and log are the whole log in the form that package recovery takes.
	memberships []recovery.Membership
	log         recovery.Log
}

// entryTable interns the entries of one search, so that equal logs have equal IDs.
type entryTable struct {
	entries    []*entry
	idsByKey   map[entryKey]entryID
	firstShard keyspace.ShardID
}

func newEntryTable(firstShard keyspace.ShardID) entryTable {
	return entryTable{entries: []*entry{{}}, idsByKey: map[entryKey]entryID{}, firstShard: firstShard}
}

func (t *entryTable) get(id entryID) *entry { return t.entries[id] }

func (t *entryTable) getShard(group groupID) keyspace.ShardID {
	return t.firstShard + keyspace.ShardID(group)
}

func (t *entryTable) intern(key entryKey) entryID {
	if id, exists := t.idsByKey[key]; exists {
		return id
	}
	id, parent := entryID(len(t.entries)), t.get(key.parent)
	if id == 0 {
		panic("the scenario has more distinct entries than entryID can number")
	}
	created := &entry{key, parent.membership, parent.split, parent.memberships, recovery.Log{Start: key.id}}
	if key.parent != 0 {
		earlierTerms := slices.DeleteFunc(slices.Clone(parent.log.TermEnds), func(end recovery.EntryID) bool { return end.Term == key.id.Term })
		created.log = recovery.Log{Start: parent.log.Start, TermEnds: append(earlierTerms, key.id)}
	}
	if key.configuration != parent.configuration {
		created.membership, created.memberships = id, append(slices.Clip(parent.memberships), t.encodeMembership(key))
	}
	if key.group == parentGroup && key.isSplit && !parent.isSplit {
		created.split = id
	}
	t.entries, t.idsByKey[key] = append(t.entries, created), id
	return id
}

// truncateEntries forgets all but the first entryCount entries.
func (t *entryTable) truncateEntries(entryCount int) {
	for _, e := range t.entries[entryCount:] {
		delete(t.idsByKey, e.entryKey)
	}
	t.entries = t.entries[:entryCount]
}

// getChildRoot returns the child's first log, which starts at the split entry of log.
func (t *entryTable) getChildRoot(log entryID) entryID {
	split := t.get(log).split
	key := t.get(split).entryKey
	key.parent, key.origin, key.group, key.namedProcess = 0, split, childGroup, 0
	return t.intern(key)
}

func (t *entryTable) encodeMembership(key entryKey) recovery.Membership {
	descriptor := keyspace.Descriptor{ID: t.getShard(key.group), Epoch: uint64(key.epoch), NextReplicaID: keyspace.ReplicaID(key.nextReplicaID)}
	if descriptor.ID != keyspace.MetaShardID {
		descriptor.Range = unsplitRange
	}
	if key.isSplit {
		descriptor.Range = splitRanges[key.group]
	}
	for i := range key.getMembers().all() {
		descriptor.Replicas = append(descriptor.Replicas, keyspace.Replica{
			ID: keyspace.ReplicaID(key.replicaIDs[i]), NodeID: keyspace.NodeID(makeID(i, key.identities[i])),
			Address: getAddress(i), IsLearner: key.learners.has(i),
		})
		if key.incoming.has(i) {
			descriptor.Replacement.IncomingID = keyspace.ReplicaID(key.replicaIDs[i])
		} else if key.outgoing.has(i) {
			descriptor.Replacement.OutgoingID = keyspace.ReplicaID(key.replicaIDs[i])
		}
	}
	return recovery.Membership{Descriptor: descriptor, Entry: key.id, NamedProcess: key.namedProcess}
}

// decodeForcedMembership relies on a forced membership having only voters.
func decodeForcedMembership(m recovery.Membership) configuration {
	c := configuration{epoch: uint8(m.Epoch), nextReplicaID: uint8(m.NextReplicaID), isSplit: slices.Contains(splitRanges[:], m.Range), namedProcess: m.NamedProcess}
	for _, member := range m.Replicas {
		i := getServer(member.Address)
		c.voters, c.replicaIDs[i], c.identities[i] = c.voters|makeSet(i), uint8(member.ID), uint8(member.NodeID)
	}
	return c
}

// getMembership returns the newest membership of a log that is not empty.
func (t *entryTable) getMembership(log entryID) recovery.Membership {
	memberships := t.get(log).memberships
	return memberships[len(memberships)-1]
}

// findPrefix returns the part of log that ends at index, or all of a shorter log.
func (t *entryTable) findPrefix(log entryID, index uint64) entryID {
	for t.get(log).id.Index > index {
		log = t.get(log).parent
	}
	return log
}

func (t *entryTable) findRoot(log entryID) entryID {
	return t.findPrefix(log, t.get(log).log.Start.Index)
}

// findCommonPrefix returns the longest log that both a and b start with. A parent's ID is below its children's.
func (t *entryTable) findCommonPrefix(a, b entryID) entryID {
	for a != b {
		a, b = t.get(max(a, b)).parent, min(a, b)
	}
	return a
}

func (t *entryTable) hasEntry(log, id entryID) bool { return t.findCommonPrefix(log, id) == id }

// isNewer is Raft's comparison of last entries.
func (t *entryTable) isNewer(a, b entryID) bool {
	x, y := t.get(a).id, t.get(b).id
	return x.Term > y.Term || x.Term == y.Term && x.Index > y.Index
}
