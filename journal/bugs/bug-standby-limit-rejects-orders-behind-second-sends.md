# Orders that no longer waited still rejected others

**Found by** an independent test of [the reserving locks](../reserving-locks.md), whose first version caused it.

**Symptom.** 2,000 orders for 2,000 units were each sent twice, with 1% of the attempts abandoned. Up to 67 got `STOCK_RESERVED`, and their units stayed unsold.

**Cause.** An order fails once enough others wait for the locks that reserve nothing. That set only grew while one old lock stayed. So it kept orders
that had since got their unit, and took in the second sends of committed ones.

**Fix.** An order joins the set only if it has found its primary free, has no outcome and reserves nothing. It leaves with its lock, its failure or its outcome.
The members then never outnumber the units that they need.

**Test.** `TestStandbyOrdersCountOnlyWhileTheyCanTakeAUnit` in `mvcc`. The original script passes.
