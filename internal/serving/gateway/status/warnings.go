package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/runbook"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/cluster/placement"
	"github.com/jorvik-market/jorvik/internal/network/health"
)

// AddWarnings sets the warnings and causes of response, which has the shards' errors and the running nodes.
// ownSuspects are those of this gateway.
func AddWarnings(response *jorvikv1.GetStatusResponse, cluster meta.Status, ownSuspects []health.Suspect) {
	warnings := slices.Concat(
		listRepairWarnings(cluster), listAvailabilityWarnings(response),
		listDegradationWarnings(cluster, ownSuspects), listZoneWarnings(cluster))
	warnings = append(warnings, listReadinessWarnings(cluster, warnings)...)
	for _, each := range warnings {
		response.Warnings = append(response.Warnings, each.code.Format(each.text))
	}
	response.Causes = mergeWarnings(warnings)
}

// ListWarnings returns the warnings that follow from cluster alone, without a request to any shard or node.
func ListWarnings(cluster meta.Status) []string {
	response := BuildResponse(cluster)
	for _, shard := range response.Shards {
		if shard.Leader == "" {
			shard.Error = "no leader"
		}
	}
	AddWarnings(response, cluster, nil)
	return response.Warnings
}

// listReadinessWarnings reports each unready node whose code none of reported has.
func listReadinessWarnings(cluster meta.Status, reported []warning) (warnings []warning) {
	for _, node := range cluster.Nodes {
		code := node.UnreadyCode
		if code != "" && !slices.ContainsFunc(reported, func(each warning) bool { return each.code == code }) {
			warnings = append(warnings, newNodeWarning(code, string(node.Address),
				"is not ready, and may lack commits; see its /readyz, and stop no other node",
				fmt.Sprintf("are not ready with %s, and may lack commits; see their /readyz, and stop no other node", code)))
		}
	}
	return warnings
}

// maxBackupLag is the documented bound.
const maxBackupLag = 10 * time.Second

// FormatBackupWarning returns "" unless backup, which may be nil, runs and lacks more than maxBackupLag. A first base may take longer.
func FormatBackupWarning(backup *jorvikv1.ContinuousBackup) string {
	lag := time.Duration(backup.GetLagMs()) * time.Millisecond
	if lag <= maxBackupLag || backup.RecoverableUntil == nil && backup.Error == "" {
		return ""
	}
	return runbook.BackupLagging.Format(fmt.Sprintf("the continuous backup lacks the last %s: %s",
		lag.Round(time.Second), cmp.Or(backup.Error, "no step has failed")))
}

// newBlockedShardWarning splits blockingError, which has the form "[CODE] REASON: DETAIL; REMEDY", or lacks the detail.
func newBlockedShardWarning(shard keyspace.ShardID, blockingError string) warning {
	code, text := runbook.CutCode(blockingError)
	diagnosis, remedy, _ := strings.Cut(text, "; ")
	reason, detail, _ := strings.Cut(diagnosis, ": ")
	return warning{
		code: code, text: fmt.Sprintf("shard %d has no leader: %s", shard, text),
		subject: fmt.Sprintf("%d", shard), detail: detail, cause: cause{"shards", "have no leader: " + reason, remedy},
	}
}

// listRepairWarnings reports the ranges without a shard, the shards that cannot recover by themselves, faulty disks, corrupt replicas and demoted voters.
func listRepairWarnings(cluster meta.Status) (warnings []warning) {
	for _, id := range slices.Sorted(maps.Keys(cluster.UnlistedBlockingErrors)) {
		warnings = append(warnings, newBlockedShardWarning(id, cluster.UnlistedBlockingErrors[id]))
	}
	if len(cluster.MissingRanges) > 0 {
		warnings = append(warnings, warning{code: runbook.RangeWithoutShard, text: fmt.Sprintf(
			"the ranges %v have no shard, so calls for their keys fail; repair any other fault first, "+
				"and if this one remains, bring back a disk that has those shards, or restore a backup into a new cluster",
			cluster.MissingRanges)})
	}
	demotedCounts := map[keyspace.Address]int{}
	for _, shard := range append([]meta.ShardStatus{{Route: cluster.Meta}}, cluster.Shards...) {
		if shard.BlockingError != "" {
			warnings = append(warnings, newBlockedShardWarning(shard.ID, shard.BlockingError))
		}
		for _, member := range shard.Replicas {
			if member.IsLearner && len(shard.ListVoters()) < placement.ReplicationFactor {
				demotedCounts[member.Address]++
			}
		}
	}
	for _, node := range cluster.Nodes {
		if node.HasDiskFault {
			warnings = append(warnings, newNodeWarning(runbook.DiskFault, string(node.Address),
				"has a disk that is full, failing or slow; read its log, and free space or replace the disk",
				"have disks that are full, failing or slow; read their logs, and free space or replace the disks"))
		}
		if len(node.CorruptShards) > 0 {
			warnings = append(warnings, newNodeWarning(runbook.ReplicaDamaged, string(node.Address),
				fmt.Sprintf("has damaged replicas of the shards %v; read its log and check its disk", node.CorruptShards),
				"have damaged replicas; read their logs and check their disks"))
		}
	}
	for _, address := range slices.Sorted(maps.Keys(demotedCounts)) {
		warnings = append(warnings, newNodeWarning(runbook.VoterDemoted, string(address),
			fmt.Sprintf("does not vote in %d shards, which have fewer than three voters until it has caught up or is replaced; "+
				"stop no other node", demotedCounts[address]),
			"do not vote in some shards, which have fewer than three voters until they have caught up or are replaced; stop no other node"))
	}
	return warnings
}

func listAvailabilityWarnings(response *jorvikv1.GetStatusResponse) (warnings []warning) {
	isRunning := map[string]bool{}
	for _, node := range response.Nodes {
		isRunning[node.Address] = node.IsRunning
	}
	for _, node := range response.Nodes {
		switch {
		case node.Live || node.ReplicaCount == 0:
		case node.IsRunning:
			warnings = append(warnings, newNodeWarning(runbook.NodeWithoutHeartbeat, node.Address,
				"runs, but the metadata leader has no heartbeat from it yet; if that lasts, see its /readyz",
				"run, but the metadata leader has no heartbeat from them yet; if that lasts, see their /readyz"))
		default:
			warnings = append(warnings, newNodeWarning(runbook.NodeDown, node.Address,
				fmt.Sprintf("is down and holds %d replicas", node.ReplicaCount), "are down and hold replicas"))
		}
		for _, address := range node.AwaitedAddresses {
			advice := "start that node or, if it cannot return, run `jorvik node declare-lost`"
			if isRunning[address] {
				advice = "that node runs; see the other warnings, and /readyz of both"
			}
			awaited := address + ": " + advice
			warnings = append(warnings, newNodeWarning(runbook.AwaitingVoters, node.Address, "waits for "+awaited, "wait for "+awaited))
		}
	}
	if failedCount := countFailedShards(response); failedCount > 0 {
		text := fmt.Sprintf("%d of %d shards did not answer; lock_count omits them", failedCount, len(response.Shards))
		warnings = append(warnings, warning{code: runbook.NoLeader, text: text})
	}
	return warnings
}
