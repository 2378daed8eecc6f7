# `order place` dropped all but the last limit of an item

**Found by** an independent check of the fixes to the API.

**Symptom.** `--per-shopper-limit lamp=1 --per-shopper-limit lamp=9` placed the order with a limit of 9.

**Cause.** Each flag overwrote the line's limit.

**Fix.** A second limit for an item is an error.

**Cost.** None on the order's path.

**Test.** The table of invalid arguments in `internal/cli/root_test.go`.
