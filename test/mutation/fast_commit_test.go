package mutation

import (
	"flag"
	"testing"
)

var fastCommitFlag = flag.Bool("fast-commit", false, "weaken each rule of fast commit, and require its test to fail")

const (
	onlyPlacementsTest    = "internal/orders/write/TestOnlyPlacementsAndTimelyCapturesMayCommitFast"
	lostRecordTest        = "internal/kv/txn/TestRecoveryIgnoresALateBatchTimestampOnlyAfterALossOfRecords"
	deadlineTest          = "internal/kv/txn/TestCaptureCommitsOnlyBelowItsDeadline"
	answeredCaptureTest   = "internal/kv/txn/TestEveryReplyWithTheRecordShowsAnAnsweredCapture"
	arrivalTest           = "internal/kv/txn/TestCommitTSIsIssuedAfterItsOrderArrives"
	snapshotsTest         = "internal/kv/txn/TestOrderCommitsAboveEverySnapshotThatLacksIt"
	lockKindTest          = "internal/kv/mvcc/TestLockKindFollowsTheLastCommit"
	leaderWaitTest        = "internal/kv/shard/TestLeaderGrantsClassicLocksUntilItsTimestampArrives"
	leaderCoverTest       = "internal/kv/shard/TestLeaderTimestampCoversTheReadsAndChecksOfEarlierLeaders"
	answeredOrderTest     = "internal/kv/txn/TestEveryRequestRecoversAnAnsweredOrderAtItsTimestamp"
	answeredRejectionTest = "internal/kv/txn/TestEveryRequestRecoversAnAnsweredRejection"
	voteOrderTest         = "internal/kv/txn/TestFirstKeyWithoutAFastLockDecidesARecovery"
	closedFailureTest     = "internal/kv/shard/TestFailureIsNotLoggedIfARecoveryMayHaveFoundNothing"
	collectionTest        = "internal/kv/txn/TestCollectionRecoversAnAnsweredOrderBelowItsSafePoint"
	withdrawalTest        = "internal/kv/shard/TestWithdrawalIsRefusedIfARecoveryMayHaveSeenTheLock"
	settledReadTest       = "internal/kv/shard/TestSettledReadUsesTheLastSnapshotBeforeTheOldestLock"
	expiryTest            = "internal/kv/txn/TestBatchExpiresOnlyAfterItsAnsweredOrderHasCommitted"

	// These are in the source, and several edits replace them.
	raiseCommitFloor = "f.Push(pushTS)"
	observeRead      = "l.observeRead(r.StartTS, pushTS)"
	closeAttempt     = "e.Floors.closeAttempt(startTS)"
	startLeader      = "l.requestStartFloor()\n\treturn l"
	commitAnswered   = "a.askPrimary(kv.OpCommitAnswered, a.worker.getDeadline())"

	isSplitChild = "m.keys.Start != m.keys.Start.Table().Range().Start"
)

// The simulation detects these too.
var (
	deadlineAtBatchTS       = edit{"kv/txn/fast_commit.go", "hasMissedDeadline(a.commitTS,", "hasMissedDeadline(a.batch.timestamp,"}
	recoveryIgnoresDeadline = edit{"kv/txn/recovery.go", "r.worker.config.FastLayout.GetCommitDeadline(r.primary.Value)", "keyspace.Timestamp(0)"}
	fenceIgnoresCapture     = edit{"kv/mvcc/fence.go", "row.hasVersion() && row.hasFastLock()", "false"}
	insertIgnoresCapture    = edit{"kv/mvcc/prewrite.go", "row.hasVersion() && row.hasFastLock()", "false"}

	closedAttemptVotes        = edit{"kv/mvcc/prewrite.go", " && e.Floors.isOpen(command.StartTS)", ""}
	failureIsReevaluated      = edit{"kv/mvcc/prewrite.go", "if lock == nil {", "if lock != nil && lock.Failure != 0 { e.rollbackLock(lock); lock = nil }; if lock == nil {"}
	anyFailureAnswers         = edit{"kv/txn/fast_rejection.go", "case a.missingLocks == 0:", "case a.states[0].mayBeLocked():"}
	classicLockVotes          = edit{"kv/txn/fast_rejection.go", "case a.hasClassicLock:", "case false:"}
	earlierKeysReleased       = edit{"kv/txn/fast_rejection.go", "pathFastRejection.Record()", "for i := 1; i < len(a.states); i++ { a.rollBackKey(i) }"}
	recoveryIgnoresFailure    = edit{"kv/txn/recovery.go", "case r.votes[first].Status == kv.StatusOK:", "case true:"}
	anyVoteDecides            = edit{"kv/txn/recovery.go", "return !v.isFast() }", "return !v.isFast() && (v.hasArrived || added.isFast()) }"}
	recoveryIgnoresLeadingKey = edit{"kv/txn/recovery.go", "int(primary.LeadingKeyIndex)", "1"}
)

// Each name starts with the rule of docs/protocol.md that the edits weaken.
var fastCommitRules = []weakenedRule{
	{"S16 a restock is fast", onlyPlacementsTest, []edit{{"orders/write/adjust.go", "Handler: a}", "Handler: a, MayCommitFast: true}"}}},
	{"S16 a cancellation is fast", onlyPlacementsTest, []edit{{"orders/write/transition.go", "t.call.target == schema.StateCaptured && !", "!"}}},
	{"S16 a late capture is fast", onlyPlacementsTest, []edit{{"orders/write/transition.go", "StateCaptured && !t.hasSubmittedLate", "StateCaptured"}}},
	{"S16 a release is fast", onlyPlacementsTest, []edit{{"orders/write/return.go", "{{Mutations: mutations,", "{{Mutations: mutations, MayCommitFast: true,"}}},
	// The simulation misses it, because the commit of the item's sum of adjustments remembers the same attempt.
	{"S41 a reduction's commit is not remembered", "internal/kv/mvcc/TestRules", []edit{
		{"kv/mvcc/commit.go", "else if lock.kind.IsExclusiveChange() {", "else if lock.kind == kv.SetGate {"},
	}},
	{"S42 a late capture ignores an extension", "internal/orders/write/TestCaptureThatMissedAnEarlierDeadlineTriesAgain",
		[]edit{{"orders/write/transition.go", " && rules.IsDue(record, t.snapshotTS)", ""}}},
	{"S16 an expiry is fast", "internal/orders/expiry/TestExpiryDoesNotCommitFast", []edit{{"orders/expiry/queue.go", "txn.Transaction{\n", "txn.Transaction{MayCommitFast: true,\n"}}},

	{"S17 batch_ts precedes the order", arrivalTest, []edit{{"kv/txn/fast_commit.go", "closed.timestamp = batchTS", "closed.timestamp = w.takePrefetched()"}}},
	{"S17 an order joins a batch that was sent", arrivalTest, []edit{
		{"kv/txn/fast_commit.go", "type batch struct {", "type batch struct { isSent bool"},
		{"kv/txn/fast_commit.go", "w.openBatch = nil", "if closed.isSent { return }; closed.isSent = true"},
		{"kv/txn/fast_commit.go", "closed.waiting...), nil", "closed.waiting...), nil; w.openBatch = nil"},
	}},
	{"S17 batch records are not replicated", "internal/cluster/tso/TestBatchHasOneTimestampOfItsOwnThroughFaults", []edit{
		{"cluster/tso/batch_oracle.go", "o.config.Group.Propose(encodeRecordsEntry(firstTS, newIDs))", "newIDs = nil"},
	}},

	{"S18 reads do not raise the commit floor", snapshotsTest, []edit{{"kv/mvcc/fast_lock.go", raiseCommitFloor, ""}}},
	{"S18 the commit floor is the read timestamp", snapshotsTest, []edit{{"kv/mvcc/fast_lock.go", raiseCommitFloor, "f.Push(snapshotTS)"}}},
	{"S18 the commit floor is the read timestamp plus 1", snapshotsTest, []edit{{"kv/mvcc/fast_lock.go", raiseCommitFloor, "f.Push(snapshotTS + 1)"}}},
	{"S18 a read raises the commit floor when it returns", "internal/kv/shard/TestBlockedReadRaisesTheCommitFloorOnArrival", []edit{
		{"kv/shard/read.go", observeRead, "_ = pushTS"},
		{"kv/shard/read.go", "replies.add(l, &r.request, reply)", "replies.add(l, &r.request, reply); _, pushTS, _ := r.DecodeReadValue(); " + observeRead},
	}},
	{"S18 a read skips a lock at its timestamp", "internal/kv/shard/TestReadWaitsExactlyForTheFastLocksThatMayCommitInItsSnapshot", []edit{
		{"kv/shard/read.go", "lock.MinCommitTS > r.StartTS", "lock.MinCommitTS >= r.StartTS"},
	}},
	{"S40 a settled read passes a lock of its own snapshot", settledReadTest, []edit{{"kv/shard/settled_read.go", "lastSlot >= slot", "lastSlot > slot"}}},
	{"S40 a settled read raises no floor", settledReadTest, []edit{{"kv/shard/settled_read.go", "l.evaluator.Floors.ObserveRead(snapshotTS, pushTS)", ""}}},
	{"S18 a scan raises no floor", "internal/kv/shard/TestReadRaisesTheCommitFloorToItsPushTS", []edit{{"kv/shard/read.go", observeRead, "if r.Op == kv.OpRead { " + observeRead + " }"}}},
	{"S18 a read without push_ts raises no floor", "internal/kv/shard/TestReadWithoutPushTSMakesOlderAttemptsClassic", []edit{{"kv/mvcc/fast_lock.go", "f.RaiseStartFloor(snapshotTS)", ""}}},

	{"S19 min_commit_ts ignores the counter's last commit", lockKindTest, []edit{{"kv/mvcc/fast_lock.go", "max(lastCommitTS, f.commitFloor)", "max(request.StartTS, f.commitFloor)"}}},
	{"S19 a key that changed after start_ts gets a fast lock", lockKindTest, []edit{
		{"kv/mvcc/fast_lock.go", "pathClassicByCommit.Record()", "return max(request.StartTS, f.commitFloor)"},
	}},
	{"S19 any key shares commit_ts with its last commit", lockKindTest, []edit{
		{"kv/mvcc/fast_lock.go", "pathClassicByCommit.Record()", "return max(lastCommitTS, f.commitFloor)"},
	}},
	{"S19 a repeated prewrite recomputes its reply", "internal/kv/mvcc/TestLockKeepsItsKindAndMinCommitTS", []edit{
		{"kv/mvcc/prewrite.go", "lock.getStatus(), lock.MinCommitTS,", "lock.getStatus(), e.Floors.chooseMinCommitTS(row, &command.Lock),"},
	}},

	{"S20 a new leader restores only the commit floor", leaderCoverTest, []edit{{"kv/mvcc/fast_lock.go", "f.RaiseStartFloor(timestamp)", "f.commitFloor = max(f.commitFloor, timestamp)"}}},
	{"S20 a new leader's timestamp replaces the start floor", "internal/kv/shard/TestLateLeaderTimestampDoesNotLowerTheStartFloor", []edit{
		{"kv/mvcc/fast_lock.go", "f.RaiseStartFloor(timestamp)", "f.startFloor = timestamp"},
	}},
	{"S20 fast locks precede the leader's timestamp", leaderWaitTest, []edit{{"kv/mvcc/fast_lock.go", "!f.coversEarlierLeaders || ", ""}}},
	{"S20 eviction from the closed set leaves no floor", "internal/kv/mvcc/TestAttemptStaysClosedAfterItsEviction", []edit{{"kv/mvcc/fast_lock.go", "f.RaiseStartFloor(oldest)", ""}}},
	{"S20 a split's child requests no timestamp", leaderWaitTest, []edit{
		{"kv/shard/leader.go", startLeader, "if " + isSplitChild + " { l.evaluator.Floors.CoverEarlierLeaders(0); return l }; " + startLeader},
	}},
	{"S20 a split's child copies the floors instead", leaderWaitTest, []edit{
		{"kv/shard/service.go", "type Service struct {", "type Service struct { parentFloors mvcc.Floors"},
		{"kv/shard/leader.go", "l.isStopped = true", "l.isStopped, l.machine.service.parentFloors = true, l.evaluator.Floors"},
		{"kv/shard/leader.go", startLeader, "if " + isSplitChild + " { l.evaluator.Floors = m.service.parentFloors; return l }; " + startLeader},
	}},

	{"S21 the answer comes although a lock is classic", "internal/kv/txn/TestOrderWithAClassicLockIsAnsweredByItsPrimary", []edit{{"kv/txn/fast_commit.go", " && !a.hasClassicLock", ""}}},
	{"S21 the answer precedes the primary's lock", "internal/kv/txn/TestOrderIsNotAnsweredBeforeEveryLock", []edit{
		{"kv/txn/attempt.go", "case a.missingLocks == 0:", "case a.missingLocks == 0 || a.isFast() && a.missingLocks == 1 && !a.states[0].mayBeLocked():"},
	}},
	{"S21 commit_ts is batch_ts alone", snapshotsTest, []edit{{"kv/txn/fast_commit.go", "max(a.commitTS, a.batch.timestamp)", "a.batch.timestamp"}}},
	{"S21 the deadline applies to batch_ts alone", deadlineTest, []edit{deadlineAtBatchTS}},

	{"S22 secondaries commit beside the primary", "internal/kv/txn/TestSecondariesCommitOnlyAfterThePrimary", []edit{
		{"kv/txn/fast_commit.go", commitAnswered, commitAnswered + "; for i := 1; i < len(a.keys); i++ { a.send(kv.OpCommitSecondary, i, a.getDeadline()) }"},
	}},
	{"S22 secondaries roll back beside the primary", "internal/kv/txn/TestRollbackAfterARecoveryReportsTheCommit", []edit{
		{"kv/txn/attempt_outcome.go", "a.firstKey = firstKey", "a.firstKey = firstKey; a.rollBack()"},
	}},
	{"S22 secondaries roll back beside the fence", "internal/kv/txn/TestFailureStaysUntilThePrimaryHasAnswered", []edit{{"kv/txn/fast_rejection.go", "if !a.isFast() {", "if true {"}}},
	{"S22 secondaries commit at the coordinator's timestamp", "internal/kv/txn/TestFallbackTakesTheTimestampOfAnEarlierRecovery", []edit{
		{"kv/txn/attempt_outcome.go", "a.commitTS = reply.CommitTS", ""},
	}},
	{"S22 an acknowledgement after the own rollback counts", "internal/kv/txn/TestLastAcknowledgementAfterTheOwnRollbackIsNoAnswer", []edit{
		{"kv/txn/attempt.go", "a.retry(noKey)", "a.retry(noKey); a.send(kv.OpPrewriteFast, index, a.getDeadline())"},
	}},
	{"S22 a fence takes the own commit for another's", "internal/kv/shard/TestFenceOfACommittedAttemptReportsTheCommit", []edit{{"kv/mvcc/fence.go", "reply.Status == kv.StatusCommitted", "reply.Status == 0"}}},
	{"S22 a prewrite takes the own commit for another's", "internal/kv/txn/TestRepeatedPrewriteAfterARecoveryReportsTheCommit", []edit{
		{"kv/mvcc/prewrite.go", "case own.commitTS != 0:", "case own.commitTS != 0 && request.Kind != kv.Insert:"},
	}},

	{"S23 a status request rolls back a fast primary lock", answeredOrderTest, []edit{
		{"kv/mvcc/evaluator.go", "row.hasFastLock() && row.locks.first.StartTS == command.StartTS", "false"},
	}},
	{"S23 a fence rolls back another attempt's fast lock", answeredOrderTest, []edit{{"kv/mvcc/fence.go", "lock.StartTS != ownStartTS", "lock.StartTS != ownStartTS && !row.hasFastLock()"}}},
	{"S23 an outcome lookup ignores a fast lock", answeredOrderTest, []edit{{"kv/mvcc/evaluator.go", "if row.hasFastLock() {", "if false {"}}},
	{"S23 a fence returns the record beside a fast lock", answeredCaptureTest, []edit{fenceIgnoresCapture}},
	{"S23 an insert returns the record beside a fast lock", answeredCaptureTest, []edit{insertIgnoresCapture}},

	{"S24 recovery ignores the deadline", deadlineTest, []edit{recoveryIgnoresDeadline}},
	{"S24 a check does not close the attempt", "internal/kv/txn/TestPrewriteAfterItsCheckCannotCompleteTheAttempt", []edit{{"kv/mvcc/fast_lock.go", closeAttempt, ""}}},
	{"S24 a check closes the attempt only without its lock", "internal/kv/mvcc/TestCheckThatFindsItsLockClosesTheAttempt", []edit{
		{"kv/mvcc/fast_lock.go", closeAttempt, "if e.FindLock(row, startTS) == nil { " + closeAttempt + " }"},
	}},
	{"S24 a check counts a classic lock", "internal/kv/txn/TestRecoveryRollsBackAnAttemptWithAClassicLock", []edit{
		{"kv/mvcc/fast_lock.go", "lock.getStatus(), lock.MinCommitTS", "lock.getStatus(), max(lock.MinCommitTS, startTS)"},
	}},
	{"S24 recovery commits at a fresh timestamp", answeredOrderTest, []edit{{"kv/txn/recovery.go", "GetBatchTimestamp(primary.BatchID, true,", "GetTimestamps(1,"}}},
	{"S24 recovery ignores the primary's min_commit_ts", answeredOrderTest, []edit{{"kv/txn/recovery.go", ", r.primary.MinCommitTS)", ")"}}},
	{"S24 recovery rolls back without an answer", "internal/kv/txn/TestRecoveryOutlastsAShardOutage", []edit{{"kv/txn/recovery.go", "kv.Settlement{}, r.votes[first].Err", "kv.Settlement{}, nil"}}},
	{"S24 a check below the safe point is refused", collectionTest, []edit{
		{"kv/mvcc/fast_lock.go", closeAttempt, "if startTS < e.safePoint { return kv.Reply{Status: kv.StatusInvalid} }; " + closeAttempt},
	}},
	{"S24 a check below the safe point finds no lock", collectionTest, []edit{
		{"kv/mvcc/fast_lock.go", closeAttempt, "if startTS < e.safePoint { return kv.Reply{Status: kv.StatusOK} }; " + closeAttempt},
	}},
	{"S24 one lock answers for all keys in its shard", "internal/kv/mvcc/TestCheckAnswersForItsOwnKeyAndClosesTheShard", []edit{
		{"kv/mvcc/fast_lock.go", closeAttempt, closeAttempt + "; for _, l := range e.GetLocks() { if l.StartTS == startTS { row = l.row } }"},
	}},
	{"S24 a split's parent checks a moved key", "internal/kv/shard/TestParentOfASplitRefusesTheCheckOfAMovedKey", []edit{
		{"kv/shard/leader.go", "case !l.machine.keys.Contains(", "case r.Op != kv.OpCloseAttempt && !l.machine.keys.Contains("},
	}},
	{"S24 a recovery outlives its leadership", "internal/kv/shard/TestRecoveryResultEndsWithTheLeadershipThatSawTheLock", []edit{
		{"kv/shard/resolution.go", "l.post(func() { l.finishResolution(", "l := l.machine.leader; l.post(func() { l.finishResolution("},
	}},

	{"S25 expiry does not wait for fast primary locks", expiryTest, []edit{
		{"kv/shard/read.go", "!isAboveSnapshot", "!isAboveSnapshot && r.Op != kv.OpCloseOldAttempts"},
	}},
	{"S25 expiry skips a lock that was pushed above X", expiryTest, []edit{{"kv/shard/read.go", "r.Op.IsRead() && (lock.MinCommitTS", "r.Op != kv.OpSetSafePoint && (lock.MinCommitTS"}}},
	{"S25 expiry does not raise the start floor", "internal/kv/txn/TestAttemptOfAnExpiredBatchIsAnsweredByItsPrimary", []edit{
		{"kv/shard/leader.go", "l.evaluator.Floors.RaiseStartFloor(r.StartTS)", ""},
	}},
	{"S25 records are dropped although a shard has not answered", "internal/serving/node/TestBatchRecordsSurviveFaultsWhileAnOrderShardIsDown", []edit{
		{"cluster/meta/batch_expiry.go", "if err != nil {", "if false {"},
	}},
	{"S25 an expired batch gets a new batch_ts", "internal/cluster/tso/TestExactlyTheBatchesUpToTheExpiryHaveExpired", []edit{
		{"cluster/tso/batch_oracle.go", "if id <= o.batches.proposedExpiredID {", "if id <= o.batches.proposedExpiredID { return o.allocate(1) }; if false {"},
	}},
	{"S25 a lost batch record counts as expired", "internal/cluster/tso/TestLostRecordGetsANewTimestamp", []edit{
		{"cluster/tso/batch_oracle.go", "query.id <= log.proposedExpiredID ||", "query.id <= log.proposedExpiredID || query.isRecovery && records.count > 0 && query.id < records.blocks[0].firstID ||"},
	}},

	{"S30 a withdrawal ignores a recovery's check", withdrawalTest, []edit{{"kv/mvcc/fast_lock.go", " && !f.isClosed(startTS)", ""}}},
	{"S30 a withdrawal ignores the start floor", withdrawalTest, []edit{
		{"kv/mvcc/fast_lock.go", "startTS > f.startFloor && ", ""},
		{"kv/mvcc/fast_lock.go", "startTS <= f.startFloor || f.isClosed(startTS)", "f.isClosed(startTS)"},
	}},
	{"S30 a withdrawal precedes the leader's timestamp", withdrawalTest, []edit{{"kv/mvcc/fast_lock.go", "f.coversEarlierLeaders && ", ""}}},
	{"S30 a refused withdrawal releases the secondaries", "internal/kv/txn/TestWithdrawalAfterARecoveryKeepsTheCommit", []edit{
		{"kv/txn/attempt_withdrawal.go", "reply.Status != kv.StatusRolledBack", "reply.Status == 0"},
	}},

	{"S38 recovery trusts a replaced record", lostRecordTest, []edit{{"kv/txn/recovery.go", "r.primary.BatchID < lossTS", "false"}}},
	{"S38 recovery trusts no record", lostRecordTest, []edit{{"kv/txn/recovery.go", "r.primary.BatchID < lossTS", "lossTS != 0"}}},
	{"S38 a capture's start_ts is prefetched", "internal/kv/txn/TestCaptureSentAfterItsDeadlineDoesNotCommitAfterALossOfRecords", []edit{
		{"kv/txn/attempt.go", "a.CommitDeadline == 0 ||", "true ||"},
	}},
	{"S38 a loss is not recorded", "internal/serving/node/TestLossTimestampSeparatesTheBatchesThatMayHaveLostTheirRecords", []edit{
		{"cluster/meta/leader.go", "BeforeFirstRound: l.recordLoss,", ""},
	}},

	{"S35 a closed attempt's failure is logged", closedFailureTest, []edit{closedAttemptVotes}},
	{"S35 a repeated prewrite replaces a failure", answeredRejectionTest, []edit{failureIsReevaluated}},
	{"S35 a new leader loses failures", "internal/kv/shard/TestLoggedFailureOutlastsARestockAndItsLeader", []edit{
		{"kv/mvcc/evaluator.go", "row := e.Pin(request.Key)", "if request.Failure != 0 { e.lastSlot = slot; continue }; row := e.Pin(request.Key)"},
	}},
	{"S35 a failure blocks a scan", "internal/kv/shard/TestLoggedFailureBlocksNothingAndEndsAsALockDoes", []edit{
		{"kv/shard/read.go", " || lock.Failure != 0", ""},
	}},
	{"S35 the answer precedes an earlier lock", "internal/kv/txn/TestRejectionWaitsForThePrimaryAndTheEarlierKeys", []edit{anyFailureAnswers}},
	{"S35 a classic lock is a vote", "internal/kv/txn/TestRejectionBesideAClassicLockIsAnsweredByItsPrimary", []edit{classicLockVotes}},
	{"S35 earlier keys are released with the answer", answeredRejectionTest, []edit{earlierKeysReleased}},
	{"S35 an answered rejection is withdrawn", "internal/kv/txn/TestAnsweredRejectionIsNotWithdrawn", []edit{
		{"kv/txn/attempt_outcome.go", "op == kv.OpAbort ||", "op == kv.OpAbort || op == kv.OpReject ||"},
	}},
	{"S35 recovery rolls back on a failure", answeredRejectionTest, []edit{recoveryIgnoresFailure}},
	{"S35 recovery takes the first vote that arrives", voteOrderTest, []edit{anyVoteDecides}},
	{"S35 recovery ignores the leading key", voteOrderTest, []edit{recoveryIgnoresLeadingKey}},
	{"S35 recovery fences after its lock has gone", "internal/kv/shard/TestRejectionWithoutItsLockWritesNoFence", []edit{
		{"kv/mvcc/evaluator.go", "e.FindLock(row, command.StartTS) == nil", "false"},
	}},
	{"S35 a flood logs its failures", "internal/kv/txn/TestFloodOfRejectionsChecksItsKeyInsteadOfLoggingFailures", []edit{
		{"kv/txn/attempt_checks.go", " && w.admitLeadingPrewrite()", ""},
	}},
	{"S35 an abort hides a recovery's fence", "internal/kv/txn/TestAbortReportsTheFenceOfARecovery", []edit{
		{"kv/mvcc/rollback.go", "if row.isFenced {", "if false {"},
	}},
}

func TestEachFastCommitRuleHasATestThatNeedsIt(t *testing.T) {
	for _, rule := range fastCommitRules {
		checkWeakenedRule(t, rule, *fastCommitFlag)
	}
}
