# After its log reader had exited, a server died at the next failover

**Found by** an independent check on real processes.

**Symptom.** Both surviving servers died of SIGPIPE at the first line that the failover logged.

**Cause.** The Go runtime ends a process whose write to descriptor 1 or 2 fails with `EPIPE`, unless it ignores or handles SIGPIPE.

**Fix.** Servers and gateways ignore SIGPIPE, and count the lost lines. The other commands keep the default, for `export | head`.

**Cost.** None.

**Tests.** `TestProcessOutlivesItsLogReader` in `cmd/jorvik`.
