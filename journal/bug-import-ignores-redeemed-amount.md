# An import ignored `redeemed_amount`

**Found by** an independent check of the clients.

**Symptom.** Coupons with a value under `redeemed_amount`, `used_amount` or `redeemed_value` became spendable.

**Cause.** `amount` and `value` made any name that of a rule.

**Fix.** Such words do so only in a name without `redeemed`, `used`, `spent` or `consumed`. A zero with a currency is no mark.

**Cost.** None.

**Test.** `TestStageFindsRedemptionsUnderSimilarNames`.
