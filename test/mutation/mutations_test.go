package mutation

// Each name starts with the rule of docs/protocol.md that the mutation breaks.
var mutations = []mutation{
	{"S1 commit_ts requested with the prewrites", []edit{
		{"kv/txn/attempt.go", "type attempt struct {", "type attempt struct { earlyTS keyspace.Timestamp"},
		{"kv/txn/attempt.go", "prewriteUnsentKeys() {", "prewriteUnsentKeys() { a.worker.config.Oracle.GetTimestamps(1, func(ts keyspace.Timestamp, _ error) { a.earlyTS = ts })"},
		{"kv/txn/attempt_outcome.go", "a.commitTS = commitTS", "a.commitTS = commitTS; if a.earlyTS != 0 && !a.isFast() { a.commitTS = a.earlyTS }"},
	}},
	{"S41 a reduction shares its counter with placements", []edit{
		{"kv/mvcc/prewrite.go", "case first != nil && (request.Kind.IsExclusiveChange() || first.kind.IsExclusiveChange()):",
			"case first != nil && (request.Kind == kv.SetGate || first.kind == kv.SetGate):"},
	}},
	{"a free order ignores its account's block", []edit{{"kv/mvcc/gate.go", " && !command.ObeysGate", ""}}},
	{"a revoked coupon is reported as redeemed", []edit{{"kv/mvcc/prewrite.go", "return kv.StatusClosed", "return kv.StatusMismatch"}}},
	{"a ledger entry is written only under its first subject", []edit{
		{"orders/rules/ledger.go", "range schema.ListSubjects(entry) {", "range schema.ListSubjects(entry)[:1] {"},
	}},
	{"S2 only the latest version counts as committed", []edit{
		{"kv/mvcc/history.go", "found = h.earlier[i]", "if h.earlier[i].commitTS == 0 { found = h.earlier[i] }"},
	}},
	{"S2 commit succeeds without its lock", []edit{
		{"kv/mvcc/commit.go", "return e.rollbackPrimary(row, startTS)", "return kv.Reply{Status: kv.StatusCommitted, CommitTS: commitTS}"},
	}},
	{"S3 rollback after an unanswered commit", []edit{
		{"kv/txn/attempt_outcome.go", `a.finish(Result{Err: a.describeTimeout("decision", 0)})`, `a.rollBack(); a.finish(Result{Err: a.describeTimeout("decision", 0)})`},
	}},
	{"S4 no record without a lock", []edit{
		{"kv/mvcc/rollback.go", "pathRollbackBeforePrewrite.Record()", "return reply"},
	}},
	{"S4 record only in memory", []edit{
		{"kv/mvcc/rollback.go", "e.writeCell(row, uint64(startTS), []byte{cellRollback})", ""},
	}},
	{"S5 reads without a quorum round", []edit{
		{"kv/shard/barrier.go", "l.machine.group.Confirm(func() { l.release(closed) })",
			"if len(l.proposed) == 0 { l.machine.loop.Post(func() { l.release(closed) }) } else { l.machine.group.Confirm(func() { l.release(closed) }) }"},
	}},
	{"S5 replies before their entry commits", []edit{
		{"kv/shard/barrier.go", "l.proposed = append(l.proposed, closed)", "closed.replies.send(l); closed.replies = outbox{}; l.proposed = append(l.proposed, closed)"},
	}},
	{"S5 quorum round without earlier proposals", []edit{
		{"replication/replica/leadership.go", "next.index > r.applied.Index ||", "next.round == 0 && next.index > r.applied.Index ||"},
	}},
	{"S6 fence leaves another attempt's lock", []edit{
		{"kv/mvcc/fence.go", "lock != nil {", "lock != nil && lock.StartTS == ownStartTS {"},
	}},
	{"S7 rejection without a fence", []edit{
		{"kv/txn/fast_rejection.go", "a.askPrimary(kv.OpFence, a.getDeadline())", "a.finish(Result{Status: kv.StatusFenced, Value: a.fence})"},
	}},
	{"S7 rejection before its fence is durable", []edit{
		{"kv/txn/fast_rejection.go", "a.askPrimary(kv.OpFence, a.getDeadline())",
			"a.askPrimary(kv.OpFence, a.getDeadline()); a.finish(Result{Status: kv.StatusFenced, Value: a.fence})"},
	}},
	{"S8 fingerprint without the lines", []edit{
		{"orders/schema/outcome.go", "fingerprint += xxhash.Sum64(appendLine(buffer[:0], line))", "_ = line"},
	}},
	{"S9 no check for a repeated delta", []edit{
		{"kv/mvcc/recent_commits.go", "if startTS > row.counter.maxCommitTS {", "if true {"},
	}},
	{"S9 floor lost at a leader change", []edit{
		{"kv/mvcc/evaluator.go", "floor: state.maxCommitTS, ", ""},
	}},
	{"S9 floor lost at a checkpoint", []edit{
		{"kv/mvcc/state.go", "s.maxCommitTS = keyspace.Timestamp(reader.Uint64())", "reader.Uint64()"},
	}},
	{"S9 floor not raised at expiry", []edit{
		{"kv/mvcc/recent_commits.go", "max(c.floor, expired.maxCommitTS)", "c.floor"},
	}},
	{"S10 deltas at one commit_ts overwrite", []edit{
		{"kv/mvcc/pending_counters.go", "newest.amount += ", "newest.amount = "},
	}},
	{"S11 reads ignore locks", []edit{
		{"kv/shard/read.go", "return lock.StartTS <= r.StartTS &&", "return r.Op != kv.OpRead && lock.StartTS <= r.StartTS &&"},
	}},
	{"S11 reads ignore the safe point", []edit{
		{"kv/shard/read.go", "r.StartTS < l.machine.SafePoint()", "false"},
	}},
	{"S12 new term ignores the previous bound", []edit{
		{"cluster/tso/oracle.go", "max(config.PreviousBound, 1)", "1"},
	}},
	{"S12 timestamps without a quorum round", []edit{
		{"cluster/tso/oracle.go", "o.config.Group.Confirm(func() {", "o.config.Group.Loop().Post(func() {"},
	}},
	{"S13 collection without settling locks", []edit{
		{"kv/shard/read.go", "return lock.StartTS <= r.StartTS &&", "return r.Op != kv.OpSetSafePoint && lock.StartTS <= r.StartTS &&"},
	}},
	{"S13 prewrites below the safe point", []edit{
		{"kv/mvcc/prewrite.go", "request.StartTS < e.safePoint", "false"},
	}},
	{"S13 collection drops fences", []edit{
		{"kv/mvcc/garbage.go", "case cellRollback:", "case cellFence: return cell.Value, false; case cellRollback:"},
	}},
	{"S15 no handshake", []edit{
		{"replication/replica/replica_set.go", "r.loop.Post(r.reopen)", "r.rejoin.Stage = recovery.StageRejoined; r.loop.Post(r.reopen)"},
	}},
	{"S15 votes below the floor", []edit{
		{"replication/replica/election.go", "if !r.rejoin.MayVoteFor(candidateLog) {", "if !r.rejoin.MayVoteFor(candidateLog) && false {"},
	}},
	{"S15 leader keeps a forgotten acknowledgement", []edit{
		{"replication/recovery/rejoin.go", "r.Term = max(r.Term, response.Term+1)", ""},
	}},
	{"escrow ignores locked decrements", []edit{
		{"kv/mvcc/escrow.go", "value-int64(r.decrements)", "value"},
	}},
	{"escrow refuses while a unit may return", []edit{
		{"kv/mvcc/prewrite.go", "case isFeasible:", "case isFeasible && false:"},
	}},
	{"a split's child starts without locks and floor", []edit{
		{"replication/replica/split.go", "Entry: entry}, machineState)", "Entry: entry}, nil)"},
	}},
	{"no fsync of the log", []edit{
		{"disk/raftlog/file.go", "f.handle.SyncData(); err", "error(nil); err"},
	}},
	{"no fsync of the log's directory", []edit{
		{"disk/raftlog/file.go", "durable.SyncDirectory(l.config.FS, l.config.Directory)", "nil; _ = durable.SyncDirectory"},
	}},
	{"no fsync of a store's segment", []edit{
		{"disk/storage/writer.go", "w.runSync(file.SyncData), ", ""},
	}},
	{"acknowledgement before the fsync", []edit{
		{"replication/replica/ready.go", "r.log.Append(write, func() { r.loop.Post(deliver) })", "r.log.Append(write, func() {}); r.loop.Post(deliver)"},
	}},
	{"log truncated past the checkpoint", []edit{
		{"replication/replica/checkpoint.go", "min(index, r.checkpoint.index)", "min(index, r.applied.Index)"},
	}},
	{"time from the leader's clock", []edit{
		{"cluster/tso/clock.go", "member == o.config.Network.LocalAddress() {", "true {"},
	}},
	{"feed resolves before its last page", []edit{
		{"orders/feed/pass.go", " && len(p.queuedRanges) == 0 && p.runningBytes == 0", ""},
	}},
	{"feed resolves its newest snapshot", []edit{
		{"orders/feed/watch.go", "w.passes = first.endTS,", "w.passes = max(first.endTS, first.snapshotTS),"},
	}},
	{"capture without a deadline", []edit{
		{"kv/txn/expiry.go", "deadline != 0 &&", "false &&"},
	}},
	{"fast capture compares batch_ts with its deadline", []edit{deadlineAtBatchTS}},
	{"fast capture is recovered without its deadline", []edit{recoveryIgnoresDeadline}},
	{"fast capture does not delay a fence", []edit{fenceIgnoresCapture}},
	{"fast capture does not delay a repeated placement", []edit{insertIgnoresCapture}},
	{"fast rejection by a closed attempt", []edit{closedAttemptVotes}},
	{"fast rejection is evaluated again", []edit{failureIsReevaluated}},
	{"fast rejection precedes an earlier lock", []edit{anyFailureAnswers}},
	{"fast rejection beside a classic lock", []edit{classicLockVotes}},
	{"fast rejection releases the earlier keys", []edit{earlierKeysReleased}},
	{"fast rejection is recovered as a rollback", []edit{recoveryIgnoresFailure}},
	{"fast rejection is recovered from any vote", []edit{anyVoteDecides}},
	{"fast rejection is recovered in another order", []edit{recoveryIgnoresLeadingKey}},
	{"a change of availability ignores a concurrent one", []edit{
		{"orders/rules/availability.go", "Expected: current.Encode(), ", ""},
	}},
	{"expiry before the deadline", []edit{
		{"orders/expiry/scan.go", "max(expiry, e.now)", "e.now"},
		{"orders/expiry/queue.go", "expiry <= read.SnapshotTS", "true"},
	}},
	{"expiry without a condition", []edit{
		{"orders/expiry/queue.go", "})\n\t\t\tcontinue", "}); transactions[len(transactions)-1].Mutations[0].Kind = kv.Put; continue"},
	}},
	{"S42 an extension has no deadline", []edit{{"orders/write/extension.go", "CommitDeadline: deadline", "CommitDeadline: 0 * deadline"}}},
	{"S42 a capture gives up after a change", []edit{
		{"orders/write/transition.go", "pathTransitionRetried.Record()", "return rules.NewFinalStateError(order)"},
	}},
	{"S42 a change does not compare the record", []edit{{"orders/rules/return.go", "Kind: kv.CompareAndPut", "Kind: kv.Put"}}},
	{"S42 a cancellation returns released units", []edit{{"orders/rules/transition.go", "order.GetUnreleasedQuantity(line)", "line.Quantity"}}},
	{"S42 a refund ignores the releases", []edit{{"orders/rules/return.go", "> order.GetUnreleasedAmount()-", "> order.Amount-"}}},
	{"S42 expiry follows only placements", []edit{
		{"orders/expiry/scan.go", "case !isHeld:", "case isHeld && schema.GetPlacementTS(row) != row.CommitTS:\ncase !isHeld:"},
	}},
	{"expiry cursor passes queued orders", []edit{
		{"orders/expiry/scan.go", "min(cursor, slot.minExpiry-1)", "min(cursor, slot.dueAt+expiryRetryDelay)"},
		{"orders/expiry/scan.go", "expiryCursorInterval = 5 * time.Second", "expiryCursorInterval = 0"},
	}},
}
