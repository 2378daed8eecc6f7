# An import made redeemed coupons spendable

**Found by** an independent check of the data tools.

**Symptom.** Columns such as `used_count` and `date_redeemed` were ignored.

**Cause.** The pattern allowed only a few prefixes and suffixes.

**Fix.** A name is split into words, and any word of redemption marks the column, unless another word makes it a rule, as in
`usage_limit`. `unused` and `remaining_uses` mark by a false value.

**Rejected.** A search for the substring "used" also matches `paused` and `refused_by`.

**Cost.** None on the order's path.

**Test.** `TestStageFindsRedemptionsUnderSimilarNames` in `internal/csvimport`.
