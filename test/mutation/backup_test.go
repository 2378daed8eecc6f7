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
		{"backup/archive/plan.go", "min(manifest.UntilTS, snapshotTS)", "manifest.UntilTS"},
	}},
	{"the backup holds the safe point", "test/sim/TestBackupCatchesUpAfterAnOutageOfTheDestination", []edit{
		{"backup/continuous/rounds.go", "case chain.StartTS == 0:", "case true:"},
	}},
	{"a window has the child of an unlisted split", "test/sim/TestBackupHasTheChildOfAnUnlistedSplit", []edit{
		{"backup/continuous/window_job.go", "j.addRange(keyspace.Range{Start: result.Keys.End, End: keys.End})", ""},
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
