# Coupon imports misread further words for a redemption

**Found by** an independent check of the fixes to imports.

**Symptom.** With `--skip-redeemed`, a coupon with the status `Not used yet` was left out, and one with a `redeemed_email` was
imported.

**Cause.** A negation counted only as a whole cell, and under most names only a digit or a flag was a mark.

**Fix.** A negation cancels the word that follows it. Any value is a mark under a name with `redeemed` or `used`. A cell that
states a rule is none.

**Cost.** None on the order's path.

**Test.** `TestStageFindsRedemptionsUnderSimilarNames` in `internal/csvimport`.
