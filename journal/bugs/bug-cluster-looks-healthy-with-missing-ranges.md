# `status` looked healthy while ranges had no shard

**Found by** an independent check of [accepted losses](bug-declaration-succeeds-with-missing-ranges.md), on real processes.

**Symptom.** A third of the keys had no shard. `status` had no warning, and no alert fired.

**Cause.** Both described only the listed shards. Every split has a moment at which the child's range is not listed.

**Fix.** The metadata leader tracks the ranges that the directory does not list. After 10 s `status` names them, the page says "degraded", and each counts in `jorvik_meta_leaderless_shards`, which has an alert.
A server's `/readyz` stays 200, because it describes that server's replicas, and a gateway's because other keys work.

**Cost.** One sort of the directory's ranges a second on the metadata leader. A new leader starts the 10 s again.

**Tests.** `TestStatusNamesRangesWithoutAShard` in `internal/node`, which fails without the fix, `missing_range_test.go` in `internal/meta`, and `TestWarningNamesRangesWithoutAShard` in `internal/gateway`.
A simulated scale-out from three to eight servers, polled every 10 ms, gave no warning in eight seeds.
