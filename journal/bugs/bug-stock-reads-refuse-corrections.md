# Reads got corrections refused

**Found by** an independent test of real processes.

**Symptom.** 64 large reads of the role `stock` got half of another token's pauses, restocks, extensions and releases refused.

**Cause.** Those writes begin with a read, and all reads shared one limit.

**Fix.** Rule 3 of [limits.md](../limits.md). Every read of the writer and of the restore tracker counts toward a limit of its own.

**Test.** `TestReadsAtTheirLimitGetNoReadOfAWriteRefused` in `txn`.

**Cost.** None: the gateway's pool bounds both kinds.
