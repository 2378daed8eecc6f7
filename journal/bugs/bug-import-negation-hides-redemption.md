# A negating word hid a redemption

**Found by** an independent check of the fixes for wrong answers.

**Symptom.** Coupons with `redeemed_by` "Nat" or `times_used` "1 (0 left)" imported as spendable. 838b2c3 refused them.

**Cause.** The [wider recognition of columns](bug-import-ignores-similar-redemption-columns.md) searched the whole cell for a
negation, and took "nat" in any case for a missing value.

**Fix.** Only a cell that is wholly a negation is no mark, and the formerly known names take precedence over the rules.

**Cost.** None on the order's path.

**Test.** `TestStageFindsRedemptionsUnderSimilarNames`.
