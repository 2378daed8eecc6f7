# The model forbade a wait that R6 requires

**Found by** the long model run, in `walks_4_servers`. The new rules changed the walks; the same nine steps also fail at 838b2c3.

**How it showed.** A's store is corrupt, and its log ends with the removal of B. B cannot copy its own removal, and C lags behind the log's truncation. The
shard asks for `--accept-loss`, where the model required an automatic recovery.

**Cause.** The property was wrong. In a second run C acknowledges the removal, which commits, and then gets an old copy. The survey is the same, and R6 forbids
continuing silently. The manual already lists this wait.

**Fix.** `mayNeedOperator` allows the wait if no intact voter can copy the newest log. The rules are unchanged.

**Test.** `TestUncopyableLogAwaitsACommandThatKeepsEveryCommit` requires the wait, its error, and every commit after the command.
