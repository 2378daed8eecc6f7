package meta

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/directory"
	"github.com/jorvik-market/jorvik/internal/cluster/placement"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// TableSpec says how finely a table is split.
type TableSpec = placement.TableSpec

// state is the whole replicated state of the metadata group.
type state struct {
	// ClusterID is zero until an initialization applies. Each server's ClusterIdentity has the present ID, which differs after an accepted loss.
	ClusterID    ClusterID
	InitCallID   uint64
	Tables       []TableSpec
	IsForRestore bool `json:",omitzero"`
	// Nodes is sorted by address.
	Nodes []NodeRecord
	directory.Directory
	NextShardID    keyspace.ShardID
	TimestampBound keyspace.Timestamp
	TimestampBand  keyspace.Band `json:",omitzero"`
	SafePoint      keyspace.Timestamp
	Versions       storedVersion `json:",omitzero"`
	// FirstTaggedTS is above every timestamp that was issued below cluster version 3, and zero until that version.
	FirstTaggedTS keyspace.Timestamp `json:",omitzero"`
	// Backup is the record of the BackupService.
	Backup json.RawMessage `json:",omitzero"`
	Loss   lossRecord      `json:",omitzero"`
	Timers timers          `json:",omitzero"`
	// Periods are the collector's.
	Periods []retentionPeriod `json:",omitzero"`
	// KeptMetaVoterCount is placement.Cluster.KeptMetaVoterCount.
	KeptMetaVoterCount int `json:",omitzero"`
}

// NodeRecord is the current identity at an address. A replica at that address with
// another NodeID is lost (S14).
type NodeRecord struct {
	Address           keyspace.Address
	ID                keyspace.NodeID
	Zone              string `json:",omitzero"`
	IsDecommissioning bool   `json:",omitzero"`
	// Version is that of the binary with which the node last registered. Zero means version 1.
	Version keyspace.ClusterVersion `json:",omitzero"`
}

// ToPlacement returns the node as the planner sees it, without its health.
func (n NodeRecord) ToPlacement() placement.Node {
	return placement.Node{ID: n.ID, Address: n.Address, Zone: n.Zone, IsDecommissioning: n.IsDecommissioning}
}

// command is one log entry. Its fields apply independently.
type command struct {
	Initialize *initialization `json:",omitzero"`
	// Register sets the identity, zone and version at an address.
	Register       *NodeRecord            `json:",omitzero"`
	Decommission   *decommissionRequest   `json:",omitzero"`
	Shards         []directory.Record     `json:",omitzero"`
	Commits        recovery.CommitRecords `json:",omitzero"`
	NextShardID    keyspace.ShardID       `json:",omitzero"`
	TimestampBound keyspace.Timestamp     `json:",omitzero"`
	TimestampBand  keyspace.Band          `json:",omitzero"`
	SafePoint      keyspace.Timestamp     `json:",omitzero"`
	Versions       storedVersion          `json:",omitzero"`
	Backup         json.RawMessage        `json:",omitzero"`
	Loss           lossRecord             `json:",omitzero"`
	Timers         *timers                `json:",omitzero"`
	Period         *periodChange          `json:",omitzero"`
	// MetaVoterCount is the metadata group's target size, before Decommission if that is set. The entries of earlier releases lack it.
	MetaVoterCount int `json:",omitzero"`
}

type initialization struct {
	ClusterID ClusterID
	// CallID tells a resent request from another call.
	CallID       uint64
	Tables       []TableSpec
	Nodes        []NodeRecord
	Shards       []keyspace.Descriptor
	IsForRestore bool `json:",omitzero"`
}

func (s *state) apply(c command) {
	if c.Initialize != nil && s.ClusterID == 0 {
		s.initialize(c.Initialize)
	}
	if c.Register != nil {
		s.registerNode(*c.Register)
	}
	if c.Decommission != nil {
		if node := s.findNode(c.Decommission.Address); node != nil {
			node.IsDecommissioning = !c.Decommission.IsCancel
		}
	}
	if c.MetaVoterCount != 0 {
		nodes := make([]placement.Node, len(s.Nodes))
		for i, node := range s.Nodes {
			nodes[i] = node.ToPlacement()
		}
		s.KeptMetaVoterCount = placement.GetKeptMetaVoterCount(c.MetaVoterCount, nodes)
	}
	for _, reported := range c.Shards {
		s.MergeShard(reported)
	}
	s.recordCommits(c.Commits)
	if c.Backup != nil {
		s.Backup = c.Backup
	}
	if c.Timers != nil {
		s.Timers = *c.Timers
	}
	if c.Period != nil {
		s.Periods = c.Period.apply(s.Periods)
	}
	s.NextShardID = max(s.NextShardID, c.NextShardID)
	s.TimestampBound = max(s.TimestampBound, c.TimestampBound)
	s.TimestampBand = cmp.Or(c.TimestampBand, s.TimestampBand)
	s.Loss = cmp.Or(c.Loss, s.Loss)
	s.SafePoint = max(s.SafePoint, c.SafePoint)
	s.Versions.Cluster = max(s.Versions.Cluster, c.Versions.Cluster)
	if s.FirstTaggedTS == 0 && s.Versions.Cluster >= keyspace.ClusterVersion3 {
		s.FirstTaggedTS = s.TimestampBound + 1
	}
}

func (s *state) initialize(initial *initialization) {
	s.ClusterID, s.InitCallID, s.Tables = initial.ClusterID, initial.CallID, initial.Tables
	s.IsForRestore = initial.IsForRestore
	s.NextShardID = keyspace.MetaShardID + 1
	for _, node := range initial.Nodes {
		s.registerNode(node)
	}
	if len(s.Nodes) > 0 {
		// The entry of an earlier release must set FirstTaggedTS as it did then.
		oldest := slices.MinFunc(s.Nodes, func(a, b NodeRecord) int { return cmp.Compare(a.Version, b.Version) })
		s.Versions.Cluster = oldest.Version
	}
	for _, descriptor := range initial.Shards {
		if len(descriptor.Replicas) == 0 {
			continue
		}
		s.MergeShard(directory.Record{Route: keyspace.Route{Descriptor: descriptor, Leader: descriptor.Replicas[0].Address}})
		s.NextShardID = max(s.NextShardID, descriptor.ID+1)
	}
}

func (s *state) searchNodes(address keyspace.Address) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.Nodes, address, func(n NodeRecord, address keyspace.Address) int { return cmp.Compare(n.Address, address) })
}

func (s *state) findNode(address keyspace.Address) *NodeRecord {
	if index, isFound := s.searchNodes(address); isFound {
		return &s.Nodes[index]
	}
	return nil
}

// registerNode keeps a decommission only for the identity that it was meant for.
func (s *state) registerNode(node NodeRecord) {
	index, isFound := s.searchNodes(node.Address)
	if !isFound {
		s.Nodes = slices.Insert(s.Nodes, index, node)
		return
	}
	node.IsDecommissioning = s.Nodes[index].IsDecommissioning && s.Nodes[index].ID == node.ID
	s.Nodes[index] = node
}

// getDirectoryChanges returns the oldest page of the changes after afterVersion.
func (s *state) getDirectoryChanges(afterVersion uint64) directoryReply {
	return directoryReply{Changes: s.GetChanges(afterVersion), IsForRestore: s.IsForRestore, FirstTaggedTS: s.FirstTaggedTS}
}

// findRoutes returns the routes that hold positions, which it sorts.
func (s *state) findRoutes(positions []keyspace.Position) directoryReply {
	return directoryReply{Changes: s.FindRoutes(positions), IsForRestore: s.IsForRestore}
}

// countActiveNodes returns the number of nodes that are not being decommissioned.
func (s *state) countActiveNodes() int {
	count := 0
	for _, node := range s.Nodes {
		if !node.IsDecommissioning {
			count++
		}
	}
	return count
}
