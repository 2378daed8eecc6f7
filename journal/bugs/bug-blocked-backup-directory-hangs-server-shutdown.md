# A blocked backup directory kept a server from exiting

**Found by** an independent test of the project's assumptions (`blocked_backup_directory_hangs_server_shutdown`).

**Symptom.** Servers still ran 40 s after SIGTERM, with their network closed.

**Cause.** The shutdown awaits all background work, and a cancellation cannot interrupt a system call.

**Fix.** The call runs on its own goroutine, which the request abandons when its context ends ([design](../backup-requests.md)).

**Cost.** One goroutine for each request.

**Test.** `TestBlockedSystemCallsAreAbandonedAndBounded`.
