# `export items` was denied to the role `stock`

**Found by** an independent test of the clients.

**Symptom.** The command failed with "the call needs role read", although the token may list every item.

**Cause.** Every export selects its snapshot with `GetSnapshotTimestamp`, which was a `ReadSnapshot`.

**Fix.** After `PERMISSION_DENIED`, that method takes the snapshot of a page of one item, in Go and in TypeScript. Always doing so was rejected, because it needs a stock shard. The other commands
use only calls of their own role.

**Cost.** One more round trip for that role.

**Test.** `TestExportOfItemsNeedsNoReadSnapshot`.
