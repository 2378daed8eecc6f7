package recovery

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// Request is a step of S27 for one server. Exactly one field is set.
type Request struct {
	Survey *SurveyRequest `json:",omitzero"`
	Stop   *StopRequest   `json:",omitzero"`
	Resume *Stop          `json:",omitzero"`
	Force  *ForceRequest  `json:",omitzero"`
	Revert *RevertRequest `json:",omitzero"`
}

// Response answers a Request.
type Response struct {
	Server ServerReport `json:",omitzero"`
	// Token answers a StopRequest. It is zero if the replica has changed since the survey.
	Token uint64 `json:",omitzero"`
	// IsForced answers a ForceRequest.
	IsForced bool `json:",omitzero"`
}

// SurveyRequest asks for a server's report on Shards, or on all shards if that is empty.
type SurveyRequest struct {
	Shards []keyspace.ShardID `json:",omitzero"`
	// IsDurable delays the report until the logs and tombstones that it describes are synced.
	IsDurable bool `json:",omitzero"`
	// IsToSeed accepts the report of whichever server the address leads to.
	IsToSeed bool `json:",omitzero"`
}

// StopRequest takes a replica out of Raft, if it is as the first survey found it.
type StopRequest struct {
	Shard     keyspace.ShardID
	Replica   keyspace.ReplicaID
	Process   ProcessID
	LastEntry EntryID
	// RunID lets a repeated request keep the token that the first one drew.
	RunID uint64
	// Exempt is Plan.Exempt.
	Exempt ExemptVoter `json:",omitzero"`
	// MayBeRemoved is set for the replicas in Plan.ListRemoved.
	MayBeRemoved bool `json:",omitzero"`
	// DeclaredNodes is Authority.Named. The replica adds them to ReplicaReport.DeclaredNodes.
	DeclaredNodes []keyspace.NodeID `json:",omitzero"`
	// HasLeader accepts a log that has grown within the term of LastEntry, because a leader that lacks a split keeps committing.
	HasLeader bool `json:",omitzero"`
}

// Stop identifies one period in which a replica is stopped.
type Stop struct {
	Shard keyspace.ShardID
	Token uint64
}

// ForceRequest makes the survivor append and commit Membership, if Stop still lasts.
type ForceRequest struct {
	Stop
	// Membership's Entry is the entry to append.
	Membership Membership
	// Splits are the entries that precede it.
	Splits []ForcedSplit `json:",omitzero"`
	// Source, unless zero, is the damaged replica whose entries after
	// CommonIndex replace the survivor's first.
	Source      keyspace.Replica `json:",omitzero"`
	CommonIndex uint64           `json:",omitzero"`
	// SourceToken ties the copy to the process whose log was surveyed.
	SourceToken uint64 `json:",omitzero"`
	// VerifiesStore makes the survivor read its whole store first, because Membership removes replicas that still have files.
	VerifiesStore bool `json:",omitzero"`
}

// ForcedSplit is a forced membership that also creates Child from the survivor's rows. Without
// a Child, it is an earlier recovery's entry, which the survivor writes again.
type ForcedSplit struct {
	Membership Membership
	Child      keyspace.Descriptor
}

// Condition is what a replica can contribute to a recovery.
type Condition uint8

const (
	// ConditionUnavailable is temporary: the replica's store is being opened.
	ConditionUnavailable Condition = iota
	// ConditionIntact has a usable store and log.
	ConditionIntact
	// ConditionDamaged has a corrupt store and a readable log.
	ConditionDamaged
	// ConditionLost has an unreadable or incomplete log, or has been removed. Only its Membership can be relied on.
	ConditionLost
	// ConditionRepaired was damaged when a recovery stopped it, and has a usable store again. That
	// recovery may have replaced it, so it counts as damaged, except that it can be the survivor.
	ConditionRepaired
)

// HasLog reports whether a replica in condition c answers a survey from its log.
func (c Condition) HasLog() bool { return c.hasStore() || c == ConditionDamaged }

func (c Condition) hasStore() bool { return c == ConditionIntact || c == ConditionRepaired }

// ReplicaReport is a server's replica of one shard, or its tombstone.
type ReplicaReport struct {
	ID        keyspace.ReplicaID
	Condition Condition
	// PrefixCondition is the condition of what remains of an incomplete replica (MarkIncomplete), which State then describes.
	PrefixCondition Condition `json:",omitzero"`
	State
	MissingCommit EntryID `json:",omitzero"`
	// ClientCommits are the entries that routers have reported as committed, and that the replica lacked when it last checked.
	ClientCommits []EntryID `json:",omitzero"`
	// History has committed Membership.
	History History `json:",omitzero"`
	// RelayedCommits is nil unless the log lacks the entry of Membership, or a reported cold start.
	RelayedCommits *RelayedCommits `json:",omitzero"`
	// FormerMembers holds the servers outside Membership that may show it to come from a copy that has run (S28). A survey asks them too.
	FormerMembers []keyspace.Address `json:",omitzero"`
	// Conflict is nil unless the replica has yet to rejoin, on a server that has another history of some shard, or no confirming peer.
	Conflict *Conflict `json:",omitzero"`
	// Excluded is nil unless the replica has heard of its removal from a peer without a leader, and has kept an intact
	// store. It then holds the replica's own state, and Condition is ConditionLost.
	Excluded *State `json:",omitzero"`
	// CommittedRange is the range at Commit. It is wider than Membership's if the log lacks a split.
	CommittedRange keyspace.Range `json:",omitzero"`
	// HasRejoined is Rejoin.HasRejoined.
	HasRejoined bool `json:",omitzero"`
	// WasCurrent is Rejoin.WasCurrent.
	WasCurrent bool `json:",omitzero"`
	// MayBeRemoved reports that the replica has not entered Raft since a stop with StopRequest.MayBeRemoved, or a report of ConditionLost, in any process.
	MayBeRemoved bool `json:",omitzero"`
	// DeclaredNodes holds the nodes that stops have named since the replica last entered Raft, in any process.
	DeclaredNodes []keyspace.NodeID `json:",omitzero"`
	// HasSplitRows reports a lost replica beside which its split has kept the shard's first rows.
	HasSplitRows bool `json:",omitzero"`
	// IsAtSplit reports that Commit is the entry of the split that created the shard.
	IsAtSplit bool `json:",omitzero"`
	// IsLeading reports that a quorum has confirmed this replica's leadership during the survey.
	IsLeading bool `json:",omitzero"`
	// Token is nonzero while a recovery has the replica stopped.
	Token uint64 `json:",omitzero"`
}

// ServerReport is one server's answer to a survey.
type ServerReport struct {
	Address keyspace.Address
	NodeID  keyspace.NodeID
	Process ProcessID
	// Seeds is the --join list of a server that has not joined. It is all that such a server knows of the cluster.
	Seeds []keyspace.Address `json:",omitzero"`
	// MetadataEpoch is the newest epoch of the metadata group that the server has
	// heard of. It is at least that at which its disk joined.
	MetadataEpoch uint64
	// MetadataTerm is the highest term of a metadata leader that the process has heard of. It follows no leader with a lower one.
	MetadataTerm uint64 `json:",omitzero"`
	HasDiskFault bool
	// Peers share a group with the server. SilentPeers are those whose heartbeats do not reach it.
	Peers, SilentPeers []keyspace.Address `json:",omitzero"`
	// HeldRanges is the argument of ClassifyAbsence.
	HeldRanges []HeldRange
	// UnsplitRanges had no child when this process started.
	UnsplitRanges []keyspace.Range `json:",omitzero"`
	Replicas      []ReplicaReport
	// RetainedLogs are those of damaged replicas that have been removed. They never change, so they need no stop.
	RetainedLogs []ReplicaReport `json:",omitzero"`
}

func (s *ServerReport) findReplica(shard keyspace.ShardID) *ReplicaReport {
	if index := slices.IndexFunc(s.Replicas, func(r ReplicaReport) bool { return r.Membership.ID == shard }); index >= 0 {
		return &s.Replicas[index]
	}
	return nil
}

// listMembers returns the members of every committed or pending membership that the server reports.
func (s *ServerReport) listMembers() (members []keyspace.Replica) {
	for _, report := range s.Replicas {
		members = append(members, report.Membership.Replicas...)
		for _, pending := range report.Pending {
			members = append(members, pending.Replicas...)
		}
	}
	return members
}

// Directory is the metadata leader's list of the servers and the shards.
type Directory struct {
	Servers []Identity
	Shards  []keyspace.Descriptor
	// Decommissioning holds the servers whose disks an operator may erase once they have no replica.
	Decommissioning []keyspace.NodeID
	Commits         CommitRecords
	// TableRanges holds the range of each table, which the shards must cover.
	TableRanges []keyspace.Range
	// HighestTerm is the highest term of a data shard's listed leader.
	HighestTerm uint64
}

// Identity is the data directory that is registered at an address.
type Identity struct {
	Address keyspace.Address
	NodeID  keyspace.NodeID
}

// Survey is what the servers have reported.
type Survey struct {
	// Servers have answered. They are sorted by address.
	Servers []ServerReport
	// Failures holds the reason for each server that was asked and has not answered.
	Failures map[keyspace.Address]error
	// Directory is nil if it was not asked or has not answered.
	Directory *Directory
}

func (s *Survey) findServer(address keyspace.Address) *ServerReport {
	if index := slices.IndexFunc(s.Servers, func(server ServerReport) bool { return server.Address == address }); index >= 0 {
		return &s.Servers[index]
	}
	return nil
}

// isSilentSeed reports whether address does not answer, and is a seed of a server that has not joined.
func (s *Survey) isSilentSeed(address keyspace.Address) bool {
	isSeed := func(server ServerReport) bool { return slices.Contains(server.Seeds, address) }
	return s.Failures[address] != nil && s.findServer(address) == nil && slices.ContainsFunc(s.Servers, isSeed)
}

// isKnownAddress reports whether address has answered, or is in a reported membership, even an obsolete one.
func (s *Survey) isKnownAddress(address keyspace.Address) bool {
	return slices.ContainsFunc(s.Servers, func(server ServerReport) bool {
		return server.Address == address || slices.Contains(keyspace.ListAddresses(server.listMembers()), address) ||
			slices.ContainsFunc(server.Replicas, func(report ReplicaReport) bool { return slices.Contains(report.FormerMembers, address) })
	})
}

// ListShards returns the sorted shards that a server or the directory has reported.
func (s *Survey) ListShards() (shards []keyspace.ShardID) {
	for _, server := range s.Servers {
		for _, report := range server.Replicas {
			shards = append(shards, report.Membership.ID)
		}
	}
	if s.Directory != nil {
		for _, descriptor := range s.Directory.Shards {
			shards = append(shards, descriptor.ID)
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// FindMembership returns the newest membership of shard that a server has reported with its entry, or zero.
func (s *Survey) FindMembership(shard keyspace.ShardID) (newest Membership) {
	for i := range s.Servers {
		if report := s.Servers[i].findReplica(shard); report != nil && report.Membership.Entry.Index > 0 && report.Membership.Epoch > newest.Epoch {
			newest = report.Membership
		}
	}
	return newest
}

// HasLeader reports whether a quorum has confirmed a leader of shard.
func (s *Survey) HasLeader(shard keyspace.ShardID) bool {
	return slices.ContainsFunc(s.Servers, func(server ServerReport) bool {
		report := server.findReplica(shard)
		return report != nil && report.IsLeading
	})
}

// findNewestDescriptor returns the newest descriptor of shard from any source. The
// directory, and a tombstone that it caused, do not know the entry. The metadata
// group's descriptor may have a newer Epoch than its other fields.
func (s *Survey) findNewestDescriptor(shard keyspace.ShardID) (newest keyspace.Descriptor) {
	if s.Directory != nil {
		if index := slices.IndexFunc(s.Directory.Shards, func(d keyspace.Descriptor) bool { return d.ID == shard }); index >= 0 {
			newest = s.Directory.Shards[index]
		}
	}
	for _, server := range s.Servers {
		if report := server.findReplica(shard); report != nil && report.Membership.Epoch > newest.Epoch {
			newest = report.Membership.Descriptor
		}
	}
	// This comes last, or the bare epoch would hide the descriptor that a later server reports.
	if shard == keyspace.MetaShardID {
		for _, server := range s.Servers {
			newest.Epoch = max(newest.Epoch, server.MetadataEpoch)
		}
	}
	return newest
}

// KeepStopped turns s into the second survey of S27. It drops the servers whose
// process is not that of first, and the token of each replica that has not been
// stopped throughout with one of stops.
func (s *Survey) KeepStopped(first *Survey, stops []Stop) {
	s.Servers = slices.DeleteFunc(s.Servers, func(server ServerReport) bool {
		former := first.findServer(server.Address)
		return former == nil || former.Process != server.Process
	})
	for i := range s.Servers {
		for j := range s.Servers[i].Replicas {
			report := &s.Servers[i].Replicas[j]
			if !slices.Contains(stops, Stop{report.Membership.ID, report.Token}) {
				report.Token = 0
			}
		}
	}
}
