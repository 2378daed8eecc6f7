package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
)

var (
	firstSeedFlag    = flag.Uint64("seed", 0, "run only this `seed`, or start at it with -seeds")
	seedCountFlag    = flag.Uint64("seeds", 0, "run `count` consecutive seeds in parallel")
	failureLimitFlag = flag.Uint64("failures", 10, "stop after `count` failed seeds")
	logFlag          = flag.Bool("log", false, "print every call, fault and log record; use it with one seed")
)

// coverageSeedCount seeds must reach every path in requiredPaths. A simulation
// that no longer does has stopped testing what it claims to.
const coverageSeedCount = 100

var requiredPaths = []string{
	"resident_rows_adopted",
	"roll_forward", "rollback_before_prewrite", "prewrite_after_rollback", "commit_after_rollback", "fence_race",
	"s9_floor", "s9_duplicate_prewrite", "blocked_by_older", "check_failed", "exhausted_key_checked", "guarded_keys_checked", "lock_swept",
	"stock_reserved_while_selling", "stock_reserved_after_wait", "scarce_lock_deferred", "rejection_awaited_end_of_reservation",
	"fast_commit", "fast_attempt_fell_back", "fast_attempt_met_silent_shard", "fast_attempt_recovered_as_committed", "fast_attempt_recovered_as_rolled_back",
	"fast_lock_refused_by_floor", "fast_lock_refused_to_closed_attempt", "fast_lock_refused_by_last_commit",
	"fast_attempt_withdrawn", "withdrawal_refused",
	"fast_rejection", "fast_rejection_fell_back", "fast_attempt_recovered_as_rejected", "exhausted_key_locked",
	"fast_attempt_recovered_as_too_late", "fence_behind_fast_change", "insert_behind_fast_change",
	"attempt_abandoned_before_batch_request", "attempt_abandoned_after_answer", "fast_attempt_recovery_abandoned",
	"oracle_waited_for_previous_bound", "batch_recorded_for_recovery", "batch_expired_before_request", "scan_blocked_by_fast_lock", "scan_skipped_fast_lock",
	"sim_split_with_fast_primary", "sim_split_with_fast_secondary",
	"rejoin_old_disk", "recovery_membership_forced", "rejoin_newer_membership",
	"replica_split", "replica_snapshot_installed", "replica_removed", "raftlog_write_retry",
	"raftlog_disk_read", "raftlog_replay_cache_read",
	"replica_voter_added", "replica_voter_replaced", "sim_split_with_locks", "sim_checkpoint_opened_with_locks", "sim_garbage_cell_filtered", "storage_garbage_merge",
	"sim_order_committed", "sim_order_rejected", "sim_order_aborted", "sim_order_unknown",
	"sim_refund_committed", "refund_conflict", "availability_conflict", "gate_closed", "gate_needed_push", "prewrite_behind_waiting_gate",
	"order_copy_lookup", "order_copy_submitted", "order_copy_refused",
	"monitor_server_degraded", "monitor_request_relayed", "replica_degraded_leader_evicted",
	"sim_feed_resolved", "watch_snapshot_renewed", "watch_pass_prefetched",
	"capture_too_late", "expiry_found_by_load", "expiry_found_among_changes", "expiry_retried",
	"sim_rejected_as_revoked", "sim_rejected_as_blocked", "sim_shortfall_read", "sim_ledger_entries_listed",
	"sim_snapshot_read", "sim_snapshot_out_of_range",
	"replica_lost", "recovery_voter_demoted", "recovery_send_suppressed", "recovery_damaged_stop", "recovery_retired_store_deleted",
	"recovery_log_retained", "recovery_retained_log_deleted",
	"sim_old_disk", "sim_empty_disk", "sim_declare_lost", "sim_restart_beside_dead_server",
	"sim_damage_flipped_bit", "sim_damage_zeroed_block", "sim_damage_truncation", "sim_damage_deletion", "sim_damage_misplacement",
	"sim_damage_unreadable_sector", "sim_damage_transient_read_errors", "sim_damage_stores_of_many_servers",
}

// rareCoverageSeedCount seeds must also reach every path in requiredRarePaths.
const rareCoverageSeedCount = 1000

var requiredRarePaths = []string{
	"scrub_damage_found", "scrub_damaged_voter_demoted",
	"router_commit_list_divided", "recovery_store_repaired", "recovery_log_copied", "recovery_stale_plan", "rejoin_vote_dropped", "rejoin_split_child_without_store",
	"sim_damage_covered_log_frame", "sim_damage_unwritable_file", "sim_shard_without_intact_store", "sim_refused_disk_erased",
	"sim_disk_loss_beside_demoted_voter", "sim_disk_fault_after_repair", "sim_declared_server_returned", "sim_declare_lost_twice_at_once",
}

// getSeedRange applies -seed and -seeds.
func getSeedRange(defaultCount uint64) (firstSeed, seedCount uint64) {
	firstSeed, seedCount = max(*firstSeedFlag, 1), *seedCountFlag
	if seedCount == 0 && *firstSeedFlag != 0 {
		seedCount = 1
	} else if seedCount == 0 {
		seedCount = defaultCount
	}
	return firstSeed, seedCount
}

func TestSeeds(t *testing.T) {
	firstSeed, seedCount := getSeedRange(quickSeedCount)
	// The counts are process-wide. This test is not parallel, so no other adds to them while it runs.
	earlierCounts := coverage.GetCounts()
	var startedCount, passedCount, failedCount atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := startedCount.Add(1) - 1; index < seedCount && failedCount.Load() < *failureLimitFlag; index = startedCount.Add(1) - 1 {
				seed := firstSeed + index
				if _, err := runSeed(seed, getLogWriter()); err != nil {
					failedCount.Add(1)
					t.Errorf("seed %d failed: %v\nreplay: go test ./test/sim -run TestSeeds -seed %d -log", seed, err, seed)
				} else {
					passedCount.Add(1)
				}
			}
		})
	}
	workers.Wait()
	counts := coverage.GetCounts()
	for name, count := range earlierCounts {
		counts[name] -= count
	}
	t.Logf("%d seeds passed and %d failed. Paths reached:\n%s", passedCount.Load(), failedCount.Load(), formatCounts(counts))
	if passedCount.Load() >= coverageSeedCount {
		requirePaths(t, counts, requiredPaths)
	}
	if passedCount.Load() >= rareCoverageSeedCount {
		requirePaths(t, counts, requiredRarePaths)
	}
}

// getLogWriter returns nil without -log.
func getLogWriter() io.Writer {
	if *logFlag {
		return os.Stdout
	}
	return nil
}

func requirePaths(t *testing.T, counts map[string]uint64, names []string) {
	for _, name := range names {
		require.Positive(t, counts[name], "no seed reached the path %q", name)
	}
}

func formatCounts(counts map[string]uint64) string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&text, "%10d  %s\n", counts[name], name)
	}
	return text.String()
}

func TestSeedReplaysIdentically(t *testing.T) {
	t.Parallel()
	const defaultSeedCount = 4
	firstSeed := max(*firstSeedFlag, 1)
	for seed := firstSeed; seed < firstSeed+max(*seedCountFlag, defaultSeedCount); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expected, err := runSeed(seed, nil)
			require.NoError(t, err)
			// Logging must not change a run either, or -log could not replay a failure.
			actual, err := runSeed(seed, io.Discard)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "two runs of seed %d have different fingerprints", seed)
		})
	}
}
