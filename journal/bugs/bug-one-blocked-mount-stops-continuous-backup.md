# One server's blocked mount stopped the continuous backup

**Found by** an independent test of the project's assumptions (`one_blocked_mount_stops_continuous_backup`).

**Symptom.** The lag reached 155 s, with `is_running` true and no error.

**Cause.** A directory's requests had no timeout, and the coordinator polled a task without end.

**Fix.** A write times out, the server's queued tasks fail with it, and another replica takes over ([design](../backup-requests.md)). The script ends with a lag of 1.7 s.

**Cost.** A destination that is slow for every server fails a few tasks before the timeout has adapted.

**Tests.** `TestBlockedSystemCallsAreAbandonedAndBounded`, `TestQueuedTasksFailWithTheFirstTimeout`, `TestTimeoutAdaptsToADestinationThatIsSlowForAllServers`.
