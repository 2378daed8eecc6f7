# A word such as "limit" hid a redemption

**Found by** an independent check of the fix for [negated redemptions](bug-import-misreads-redemption-words.md), which caused it.

**Symptom.** `uses` = `1 (limit 1)` was imported unredeemed. With `--skip-redeemed`, `last_used_at` = `#N/A` was left out.

**Cause.** Any word of a rule exempted a cell, and the lists of empty and false cells were too short.

**Fix.** Only a cell such as `1 per customer` is a rule. Dashes, `#N/A` and crosses are no marks. Any other unknown text stays a
mark, because that error refuses the file by default.

**Cost.** None on the order's path.

**Test.** `TestStageFindsRedemptionsUnderSimilarNames` in `internal/csvimport`.
