# `declare-lost` exited with 0 although ranges had no shard

**Found by** an independent check of accepted losses, on real processes. 838b2c3 does the same.

**Symptom.** The parents had moved to added servers, and some children stayed with the metadata group on three servers that failed. After `--accept-loss` from an old copy of one,
the command said that every shard commits. A third of the keys had no shard.

**Cause.** It checked only the shards that a server or the directory knew.

**Fix.** The newest ranges of those shards must cover every table. Otherwise the command names the missing ranges and exits with 1, after three surveys, because one during a split may lack the child.

**Limits.** The keys stay unavailable, as those of a listed shard without a store do: no store has their rows. `status` [names them](bug-cluster-looks-healthy-with-missing-ranges.md).

**Cost.** None.

**Test.** `TestDeclarationFailsWhileARangeHasNoShard` in `internal/node`, which fails without the fix.
