# A crashed process exited with the status that systemd never restarts

**Found by** an independent check on real processes.

**Symptom.** After a panic, a fatal error or SIGQUIT, a server or gateway exited with 2, which `RestartPreventExitStatus=2` makes final.

**Cause.** A usage error shares its exit status with the Go runtime.

**Fix.** Every command calls `process.AbortOnCrash`, so a crash ends it with SIGABRT. It also sets the core size limit to 0 unless `GOTRACEBACK=crash` is set, because a core dump holds keys and orders, and delays the restart.

**Rejected.** Changing the units would not help installed copies, or other supervisors.

**Cost.** A crash prints the stacks of all goroutines.

**Tests.** `TestCrashDoesNotExitLikeAUsageError` in `cmd/jorvik`.
