# `order place` exited with 1 for a committed order

**Found by** an independent check of the clients.

**Symptom.** With a full standard output, or a 71cff9e gateway that stopped before the state was read, the status said that the
order had failed.

**Cause.** Any plain error gave status 1, also after the write.

**Fix.** Every writing command prints through `writeEffect`, whose failure gives status 3. So does a state that cannot be read.

**Rejected.** Status 0 would hide that the output is missing.

**Cost.** None on the order's path.

**Test.** `TestWriteWhoseOutputFailsDoesNotExitAsFailed` and `TestCommittedOrderWithoutAReadableStateDoesNotExitAsFailed` in
`internal/cli`.
