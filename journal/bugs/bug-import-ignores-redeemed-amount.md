# An import ignored `redeemed_amount`

**Found by** an independent check of the clients.

**Symptom.** Coupons with a value under `redeemed_amount`, `used_amount` or `redeemed_value` became spendable.

**Cause.** `amount` and `value` made any name that of a rule.

**Fix.** Such words do so only in a name without `redeemed`, `used`, `spent` or `consumed`. An amount with a zero or a dash and no other digit is no mark. A first list of the spellings of zero missed `CHF 0.00`, as an independent check showed.

**Cost.** None.

**Test.** `TestStageFindsRedemptionsUnderSimilarNames`.
