# A blocked standard error on one server stopped every order

**Found by** an independent check on real processes.

**Symptom.** With the metadata leader's log pipe full, 0 of 40 orders committed in 30 s, and every `/readyz` gave 200.

**Cause.** The logger wrote synchronously on the loops of Raft groups, while the host's loop kept claiming their leaderships.

**Fix.** `process.LogOutput` queues up to 1 MiB for one writing goroutine, and drops the rest. It counts dropped lines in `jorvik_dropped_log_lines_total`, and
reports them when the output resumes. The command's final error takes the same queue, and the exit waits for it for 1 s at most, so a failed process still exits.

Leader claims still do not check that a group's loop runs. No other call that blocks there is known.

**Cost.** Lines that are queued at a crash or a SIGKILL are lost. The runtime writes a panic's own message directly.

**Tests.** `TestProcessServesAndStopsWhileItsLogIsBlocked` and `TestFailedProcessExitsWhileItsLogIsBlocked` in `cmd/jorvik`; `TestBlockedLogOutputDropsAndReportsLinesAboveItsQueue`.
