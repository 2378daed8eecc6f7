# An import put paused items on sale

**Found by** an independent check of the data tools.

**Symptom.** `import items` ignored `opens_at`, `closes_at` and `paused`.

**Cause.** They were unknown columns.

**Fix.** A row with such a value is refused, as `CreateItems` refuses it, with the steps that work. So is an item or a coupon that
the file marks as inactive.

**Rejected.** Setting the availability after the creation leaves a time in which the item sells.

**Cost.** None on the order's path.

**Test.** `TestStageRefusesRowsThatMustNotBeSoldOrRedeemed` in `internal/csvimport`.
