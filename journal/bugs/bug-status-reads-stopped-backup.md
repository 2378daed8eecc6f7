# The cluster's status reads the destination of a stopped or halted backup

**Found by** an independent test of the backup's fixes, as `status_hides_halted_backup` and `status_page_polls_stopped_backup`.

**Symptom.** `jorvik status` lacked `BACKUP_LAGGING` for a halted backup whose listing took over a second. One open status page sent 19 requests a second to a stopped backup's bucket.

**Cause.** Two changes met: `backup status` began to verify such a backup for up to 2 s, and the cluster's status began to call it, with a timeout of 1 s.

**Fix.** The cluster's status asks for the coordinator's memory alone.

**Test.** `TestUnverifiedStatusMakesNoRequest` in `test/sim`.
