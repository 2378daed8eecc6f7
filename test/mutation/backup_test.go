package mutation

import (
	"flag"
	"testing"
)

var backupFlag = flag.Bool("backup", false, "weaken each rule of continuous backups, and require its test to fail")

const (
	restoredSaleTest = "test/sim/TestRestoresMatchTheRecordedSale"
	fenceWindowTest  = "internal/kv/mvcc/TestEachFenceIsInOneWindow"
)

var backupRules = []weakenedRule{
	{"a seal follows the settlement of its attempts", "test/sim/TestBackupWaitsForTheLocksOfAStoppedGateway", []edit{
		{"kv/txn/seal.go", "w.sendToRange(kv.OpCloseOldAttempts,", "w.sendToRange(kv.OpSeal,"},
	}},
	{"fences are dated above the seal", fenceWindowTest, []edit{
		{"kv/mvcc/changes.go", "if e.sealTS == 0 {", "if true {"},
	}},
	{"a new leader has the seal", fenceWindowTest, []edit{
		{"kv/mvcc/evaluator.go", "state.sealTS,", "0,"},
	}},
	{"block bounds cover counters and fences", restoredSaleTest, []edit{
		{"disk/storage/writer.go", "getChangeTime != nil {", "false {"},
	}},
	{"a window excludes its start", "internal/kv/mvcc/TestChangeWindowsAddUpToSnapshots", []edit{
		{"kv/mvcc/changes.go", "(timestamp > r.AfterTS || r.AfterTS == 0)", "true"},
	}},
	{"a restore omits later changes", restoredSaleTest, []edit{
		{"backup/archive/plan.go", "min(manifest.UntilTS, path.SnapshotTS)", "manifest.UntilTS"},
	}},
	{"the backup holds the safe point", "test/sim/TestBackupCatchesUpAfterAnOutageOfTheDestination", []edit{
		{"backup/continuous/rounds.go", "case chain.StartTS == 0:", "case true:"},
	}},
	{"a window has the child of an unlisted split", "test/sim/TestBackupHasTheChildOfAnUnlistedSplit", []edit{
		{"backup/continuous/window_job.go", "j.addRange(keyspace.Range{Start: result.Keys.End, End: keys.End})", ""},
	}},
	{"old disks write nothing", "test/sim/TestOldDisksWriteNothingToTheBackup", []edit{
		{"backup/continuous/check_task.go", "if c.LastClaim != nil {", "if false {"},
	}},
	{"only one history acquires a claim", "test/sim/TestCopiesLeaveOneHistoryInTheBackup", []edit{
		{"backup/archive/claim.go", "listed.Position == c.Position && listed.getName() != c.getName()", "false"},
	}},
	{"a shard without its last seal halts the backup", "test/sim/TestShardThatHasLostBackedUpChangesHaltsTheBackup", []edit{
		{"kv/mvcc/changes.go", "return e.sealTS >= sealTS", "return true"},
	}},
	{"an accepted loss halts the backup", "test/sim/TestAcceptedLossHaltsTheBackupUntilItIsStarted", []edit{
		{"backup/continuous/rounds.go", "case known.ClusterID != r.service.Metadata.GetClusterID():", "case known.ClusterID == 0:"},
	}},
	{"each attempt writes the same header", "test/sim/TestLateHeaderWriteChangesNoBackup", []edit{
		{"backup/continuous/control.go", "if known.PendingURL == s.target.URL {", "if false {"},
	}},
	{"a stop keeps its failure", "test/sim/TestRepeatedStopReportsTheMissingChanges", []edit{
		{"backup/continuous/control.go", "backup.Error = failure", "backup.Error = failure[:0]"},
	}},
	{"a repeated start reads the destination", "test/sim/TestStartAndStatusNoticeAnEmptiedDestination", []edit{
		{"backup/continuous/control.go", "		s.verifyRunningBackup()", "		s.finish(nil)"},
	}},
	{"the latest time skips a chain without a base", "test/sim/TestLatestTimeSkipsAChainWithoutABase", []edit{
		{"backup/continuous/window_job.go", "r.record.Chain.BaseTS == 0", "false"},
	}},
	{"a base resumes from its saved progress", "test/sim/TestBaseFinishesThroughChangesOfTheMetadataLeader", []edit{
		{"backup/continuous/window_progress.go", "if len(serials) == 0 {", "if true {"},
	}},
	{"an outage counts through changes of the leader", "test/sim/TestLongestOutageCountsThroughChangesOfTheLeaderButNotThroughAStop", []edit{
		{"backup/continuous/job_health.go", "savedAt: now - saved.Stall, progressAt: now - saved.Stall", "savedAt: now, progressAt: now"},
	}},
	{"a restore avoids a damaged base", "test/sim/TestRestoreFallsBackFromADamagedBase", []edit{
		{"backup/continuous/restore_job.go", "j.fallbacks = plan.Fallbacks", ""},
	}},
	{"a window ends with its millisecond", "test/sim/TestCopiesLeaveOneHistoryInTheBackup", []edit{
		{"backup/continuous/rounds.go", "untilTS = max(untilTS, lastTS)", ""},
	}},
	{"a second server finds each manifest", "test/sim/TestCopyOfTheDestinationOnTheMetadataLeaderTakesNothing", []edit{
		{"backup/continuous/manifest_task.go", "done(isDenied && !isFound)", "done(false)"},
	}},
	{"a restore resumes only one history", "test/sim/TestRestoreResumesOnlyFromTheSameHistory", []edit{
		{"backup/continuous/restore_job.go", "History: plan.History, ", ""},
	}},
	{"prune needs the latest time", "internal/backup/archive/TestPruneDeletesNothingIfTheLatestTimeLacksAManifest", []edit{
		{"backup/archive/prune.go", "_, err = catalog.listPaths(latestTS)", "_ = latestTS"},
	}},
	{"a stop waits for a slow destination", "test/sim/TestStopWaitsForASlowDestination", []edit{
		{"backup/continuous/rounds.go", "r.record.RoundDuration = duration", ""},
	}},
	{"any voter writes a large manifest", "test/sim/TestLargeBaseFinishesWithoutTheLeadersDestination", []edit{
		{"backup/continuous/window_job.go", "len(objects) > maxSentObjectCount {", "false {"},
	}},
	{"the cluster's status reads no destination", "test/sim/TestUnverifiedStatusMakesNoRequest", []edit{
		{"backup/continuous/client.go", "call{IsUnverified: true}", "call{}"},
	}},
	{"a slow window overlaps the next round", "test/sim/TestSlowWindowOverlapsTheStartOfTheNextRound", []edit{
		{"backup/continuous/round_prefetch.go", "r.prefetched = r.prefetchRound(true)", ""},
	}},
	{"a check lowers no timeout", "internal/backup/continuous/TestFastCheckKeepsTheTimeoutOfSlowManifests", []edit{
		{"backup/continuous/dispatcher.go", "kind != kindManifest || sent.Manifest != nil || value > timeout.value", "true"},
	}},
	{"a bucket's reads overlap", "internal/backup/continuous/TestTasksReadTheHeaderAndListConcurrently", []edit{
		{"backup/objectstore/bucket.go", "; !isBucket {", "; isBucket || !isBucket {"},
	}},
	{"another voter confirms a start", "test/sim/TestStartFailsOnAMetadataLeaderWithoutItsMount", []edit{
		{"backup/continuous/control.go", "if isDenied {", "if false {"},
	}},
	{"another archive denies a manifest", "test/sim/TestHeaderOfAnotherArchiveDeniesAManifest", []edit{
		{"backup/continuous/check_task.go", "errors.Is(err, archive.ErrDamaged)", "false"},
	}},
	{"the record has the duration of a round", "test/sim/TestStopAfterAFailoverWaitsForASlowDestination", []edit{
		{"backup/continuous/coordinator.go", "RoundDuration time.Duration `json:\",omitzero\"`", "RoundDuration time.Duration `json:\"-\"`"},
	}},
	{"seals postpone no idle checkpoint", "test/sim/TestIdleShardsCheckpointDuringABackup", []edit{
		{"kv/shard/changes.go", "counter.CountPeriodicEntry()", "_ = counter"},
	}},
}

func TestEachBackupRuleHasATestThatNeedsIt(t *testing.T) {
	for _, rule := range backupRules {
		checkWeakenedRule(t, rule, *backupFlag)
	}
}
