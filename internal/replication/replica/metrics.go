package replica

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/metrics"
)

var (
	appliedProposals = metrics.Server.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_replica_applied_proposals_total", Help: "Proposals applied by this node's replicas.",
	})
	appliedBytes = metrics.Server.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_replica_applied_bytes_total", Help: "Size of the proposals applied by this node's replicas.",
	})
	electionsWon = metrics.Server.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_replica_elections_won_total", Help: "Times that a replica on this node became the leader.",
	})
	malformedMessages = metrics.Server.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_replica_malformed_messages_total", Help: "Messages from peers that could not be decoded.",
	})
	snapshotSentBytes = metrics.Server.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_replica_snapshot_sent_bytes_total", Help: "Snapshot data sent, with retransmissions.",
	})
	writeBufferBytes = metrics.Server.NewGauge(prometheus.GaugeOpts{
		Name: "jorvik_replica_write_buffer_bytes", Help: "Applied data that no checkpoint holds yet.",
	})
	scrubReadBytes = metrics.Server.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_scrub_read_bytes_total", Help: "Bytes of the stores that scrubbing and node verify have read.",
	})
	scrubAgeRatio = metrics.Server.NewGauge(prometheus.GaugeOpts{
		Name: "jorvik_scrub_age_ratio", Help: "Longest time since a store was last read whole, divided by --scrub-interval.",
	})
	damagedReplicas = metrics.Server.NewGauge(prometheus.GaugeOpts{
		Name: "jorvik_scrub_damaged_replicas", Help: "Replicas on this node whose known damage is not repaired yet.",
	})
	incompleteShards = metrics.Server.NewGauge(prometheus.GaugeOpts{
		Name: "jorvik_replica_shards_missing_commits", Help: "Shards of this node that wait for an operator, because no replica has a known commit.",
	})
	checkpointSeconds = metrics.Server.NewHistogram(prometheus.HistogramOpts{
		Name: "jorvik_replica_checkpoint_duration_seconds", Help: "Duration of a checkpoint.",
		Buckets: prometheus.ExponentialBuckets(0.002, 2, 14),
	})
	splitPauseSeconds = metrics.Server.NewHistogram(prometheus.HistogramOpts{
		Name: "jorvik_replica_split_pause_seconds", Help: "Time for which a split paused a replica.",
		Buckets: prometheus.ExponentialBuckets(0.002, 2, 14),
	})
)

var (
	pathMatchEntryMissing    = coverage.NewPath("rejoin_old_disk")
	pathRejoinBelowFloor     = coverage.NewPath("rejoin_below_floor")
	pathVoteBelowFloor       = coverage.NewPath("rejoin_vote_dropped")
	pathFloorLowered         = coverage.NewPath("rejoin_floor_lowered")
	pathNewerMembership      = coverage.NewPath("rejoin_newer_membership")
	pathOutdatedResponse     = coverage.NewPath("rejoin_outdated_response")
	pathNamedReplica         = coverage.NewPath("rejoin_named_replica")
	pathAbsentReplicaLost    = coverage.NewPath("rejoin_absent_replica_lost")
	pathSplitChildAsks       = coverage.NewPath("rejoin_split_child_asks")
	pathChildWithoutStore    = coverage.NewPath("rejoin_split_child_without_store")
	pathUnverifiedCommit     = coverage.NewPath("rejoin_unverified_commit")
	pathImageResumed         = coverage.NewPath("rejoin_image_resumed")
	pathStaleSession         = coverage.NewPath("rejoin_stale_session")
	pathCommitFromMembership = coverage.NewPath("replica_commit_from_membership")

	pathClientCommitStored = coverage.NewPath("replica_client_commit_stored")

	pathDivergence      = coverage.NewPath("replica_history_diverged")
	pathReportDeferred  = coverage.NewPath("replica_report_deferred")
	pathReplicaExcluded = coverage.NewPath("replica_excluded")

	pathVoterDemoted      = coverage.NewPath("recovery_voter_demoted")
	pathSendSuppressed    = coverage.NewPath("recovery_send_suppressed")
	pathRecoveryStop      = coverage.NewPath("recovery_stop")
	pathDamagedStopped    = coverage.NewPath("recovery_damaged_stop")
	pathStoreRepaired     = coverage.NewPath("recovery_store_repaired")
	pathRepairedSurvivor  = coverage.NewPath("recovery_repaired_survivor")
	pathStopTimeout       = coverage.NewPath("recovery_stop_timeout")
	pathStalePlan         = coverage.NewPath("recovery_stale_plan")
	pathLogCopied         = coverage.NewPath("recovery_log_copied")
	pathMembershipForced  = coverage.NewPath("recovery_membership_forced")
	pathUnreadableEntries = coverage.NewPath("recovery_unreadable_entries")

	pathLeaderForgotten    = coverage.NewPath("replica_leader_forgotten")
	pathLeaderStepsDown    = coverage.NewPath("replica_leader_steps_down")
	pathLeadershipTransfer = coverage.NewPath("replica_leadership_transfer")
	pathTransferTimeout    = coverage.NewPath("replica_transfer_timeout")
	pathProposalDropped    = coverage.NewPath("replica_proposal_dropped")
	pathAppendRefused      = coverage.NewPath("replica_append_refused")
	pathApplyPaused        = coverage.NewPath("replica_apply_paused")
	pathLogFetch           = coverage.NewPath("replica_log_fetch")
	pathForcedTruncation   = coverage.NewPath("replica_forced_truncation")

	pathSnapshotInstalled     = coverage.NewPath("replica_snapshot_installed")
	pathSnapshotRound         = coverage.NewPath("replica_snapshot_round")
	pathSnapshotAbandoned     = coverage.NewPath("replica_snapshot_abandoned")
	pathSplit                 = coverage.NewPath("replica_split")
	pathVoterReplaced         = coverage.NewPath("replica_voter_replaced")
	pathVoterAdded            = coverage.NewPath("replica_voter_added")
	pathInitializationSkipped = coverage.NewPath("replica_initialization_skipped")
	pathDiskFault             = coverage.NewPath("replica_disk_fault")
	pathSlowDisk              = coverage.NewPath("replica_slow_disk")
	pathStoreFailure          = coverage.NewPath("replica_store_failure")
	pathReplicaLost           = coverage.NewPath("replica_lost")
	pathDamageFound           = coverage.NewPath("scrub_damage_found")
	pathDamagedDemoted        = coverage.NewPath("scrub_damaged_voter_demoted")
	pathReplicaRemoved        = coverage.NewPath("replica_removed")
)
