package meta

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/runbook"
	"github.com/jorvik-market/jorvik/internal/cluster/directory"
	"github.com/jorvik-market/jorvik/internal/cluster/placement"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// Status is the metadata leader's view of the cluster.
type Status struct {
	ClusterID ClusterID
	// Meta is the metadata group, whose leader issues the timestamps.
	Meta keyspace.Route
	// Nodes is sorted by address. It omits decommissioned nodes that have stopped.
	Nodes []NodeStatus
	// Shards holds the data shards, sorted by range.
	Shards    []ShardStatus
	SafePoint keyspace.Timestamp
	// IsForRestore reports that `init --for-restore` created the cluster.
	IsForRestore bool `json:",omitzero"`
	// HasAcceptedLoss reports that `declare-lost --accept-loss` has changed the cluster's ID.
	HasAcceptedLoss bool `json:",omitzero"`
	// HighestTerm is recovery.Directory.HighestTerm.
	HighestTerm uint64 `json:",omitzero"`
	// MissingRanges are the sorted ranges that have had no shard for longer than a split takes.
	MissingRanges []keyspace.Range `json:",omitzero"`
	// UnlistedBlockingErrors holds the ShardStatus.BlockingError of each shard that Shards lacks, while a range is missing.
	// A split's child is such a shard if its leader has failed before its first heartbeat.
	UnlistedBlockingErrors map[keyspace.ShardID]string `json:",omitzero"`
	// BalanceWaits is placement.ListBalanceWaits. Only GetStatusWithBalance sets it.
	BalanceWaits []string `json:",omitzero"`
}

// NodeStatus describes the current identity at one address.
type NodeStatus struct {
	ID                        keyspace.NodeID
	Address                   keyspace.Address
	Zone                      string
	IsLive, IsDecommissioning bool
	// Version is that of the binary with which the node last registered.
	Version keyspace.ClusterVersion `json:",omitzero"`
	// ReplicaCount and LeaderCount cover the data shards.
	ReplicaCount, LeaderCount int
	// Awaited lists the nodes that this node's replicas wait for (S15).
	Awaited []keyspace.Address
	// IsDegraded reports a node that answers much later than the others.
	IsDegraded bool `json:",omitzero"`
	// Suspects are the servers that answer this node late or not at all.
	Suspects []keyspace.Address `json:",omitzero"`
	// CorruptShards lists the shards whose replica on this node has damaged or unusable data.
	CorruptShards []keyspace.ShardID `json:",omitzero"`
	// HasDiskFault reports a disk that is slow, stalled, full or failing.
	HasDiskFault bool `json:",omitzero"`
	// UnreadyCode is NodeReport.UnreadyCode.
	UnreadyCode runbook.Code `json:",omitzero"`
	// DecommissionWaits says why a decommissioning node still has replicas.
	DecommissionWaits []string `json:",omitzero"`
}

// ShardStatus describes one data shard. Its Leader is empty while that is not live.
type ShardStatus struct {
	keyspace.Route
	// IsLeading reports that the last heartbeat of Leader has claimed the shard. Otherwise it is only the last known leader.
	IsLeading bool `json:",omitzero"`
	// SizeBytes is the leader's size, rounded down by at most an eighth.
	SizeBytes int64
	// RecordedCommit is the newest commit that the metadata group has recorded, or zero.
	RecordedCommit recovery.EntryID `json:",omitzero"`
	// BlockingError says why a shard without a leader cannot recover by itself, as "[CODE] REASON; REMEDY".
	BlockingError string `json:",omitzero"`
}

// CountMemberships returns the number of groups, including the metadata group,
// with a member at address.
func (s Status) CountMemberships(address keyspace.Address) int {
	count := 0
	for _, shard := range append([]ShardStatus{{Route: s.Meta}}, s.Shards...) {
		if slices.ContainsFunc(shard.Replicas, func(r keyspace.Replica) bool { return r.Address == address }) {
			count++
		}
	}
	return count
}

func (l *leader) getStatus() Status {
	status := Status{
		ClusterID: l.clusterID, SafePoint: l.state.SafePoint, IsForRestore: l.state.IsForRestore,
		Meta:          keyspace.Route{Descriptor: l.group.Descriptor(), Leader: l.server.config.Network.LocalAddress()},
		MissingRanges: l.listMissingRanges(), HasAcceptedLoss: l.state.ClusterID != l.clusterID,
	}
	replicaCounts, leaderCounts := map[keyspace.NodeID]int{}, map[keyspace.Address]int{}
	for i := range l.state.Shards {
		record := &l.state.Shards[i]
		if record.ID == keyspace.MetaShardID {
			continue
		}
		status.HighestTerm = max(status.HighestTerm, record.Term)
		shard := ShardStatus{Route: record.Route, RecordedCommit: record.Commit}
		if record.Term == 0 || !l.isLive(l.sessions[record.Leader]) {
			shard.Leader = ""
		}
		if led := l.findLeadership(record); led != nil {
			shard.SizeBytes, shard.IsLeading = led.SizeBytes, shard.Leader != ""
		} else {
			shard.BlockingError = l.findBlockingError(record)
		}
		for _, member := range shard.Replicas {
			replicaCounts[member.NodeID]++
		}
		leaderCounts[shard.Leader]++
		status.Shards = append(status.Shards, shard)
	}
	slices.SortFunc(status.Shards, func(a, b ShardStatus) int { return cmp.Compare(a.Range.Start, b.Range.Start) })
	if len(status.MissingRanges) > 0 {
		status.UnlistedBlockingErrors = l.findUnlistedBlockingErrors()
	}
	getNodes := sync.OnceValue(func() placement.NodeIndex { return placement.IndexNodes(l.describeNodes()) })
	for _, record := range l.state.Nodes {
		s := l.getSession(record.Address)
		node := NodeStatus{
			ID: record.ID, Address: record.Address, Zone: record.Zone, IsLive: l.isLive(s), IsDecommissioning: record.IsDecommissioning,
			ReplicaCount: replicaCounts[record.ID], LeaderCount: leaderCounts[record.Address], Version: max(record.Version, keyspace.ClusterVersion1),
		}
		if node.IsDecommissioning && !l.hasLeft(record) {
			node.DecommissionWaits = l.listDecommissionWaits(record.Address, getNodes())
		}
		if node.IsLive {
			node.IsDegraded, node.Suspects = l.isDegraded(record.Address), s.report.Health.Suspects
			node.Awaited, node.HasDiskFault, node.UnreadyCode = s.report.Awaited, s.report.HasDiskFault, s.report.UnreadyCode
			for _, hosted := range s.report.Replicas {
				if hosted.hasDamage() {
					node.CorruptShards = append(node.CorruptShards, hosted.ShardID)
				}
			}
		}
		if node.IsLive || !l.hasLeft(record) {
			status.Nodes = append(status.Nodes, node)
		}
	}
	return status
}

// findBlockingError returns the first blocking error that a live member reports, or an empty string.
// A shard that has lost every replica has none to report that, so the error comes from here.
func (l *leader) findBlockingError(shard *directory.Record) string {
	absentCount := 0
	for _, member := range shard.Replicas {
		if s := l.sessions[member.Address]; l.isLive(s) && s.reportVersion != 0 {
			if hosted := s.findReplica(shard.ID); hosted == nil {
				absentCount++
			} else if hosted.BlockingError != "" {
				return hosted.BlockingError
			}
		}
	}
	if shard.Term == 0 || absentCount < len(shard.Replicas) {
		return ""
	}
	return runbook.ReplicasAbsent.Format(fmt.Sprintf(
		"none of the servers at %v has its replica, so their directories are empty or older than the shard; "+
			"bring back a disk that has the shard, or restore a backup into a new cluster",
		keyspace.ListAddresses(shard.Replicas)))
}

// findUnlistedBlockingErrors returns a blocking error that a live node reports for each shard that the directory lacks.
func (l *leader) findUnlistedBlockingErrors() map[keyspace.ShardID]string {
	blockingErrors := map[keyspace.ShardID]string{}
	for _, node := range l.state.Nodes {
		if s := l.sessions[node.Address]; l.isLive(s) {
			for _, hosted := range s.report.Replicas {
				if hosted.BlockingError != "" {
					blockingErrors[hosted.ShardID] = hosted.BlockingError
				}
			}
		}
	}
	delete(blockingErrors, keyspace.MetaShardID)
	for _, record := range l.state.Shards {
		delete(blockingErrors, record.ID)
	}
	return blockingErrors
}
