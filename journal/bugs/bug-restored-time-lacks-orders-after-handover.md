# A restored time lacked orders that were confirmed before it

**Found by** an independent test of the backup.

**Symptom.** `restore --until` a time 120 ms after a change of the metadata leader lacked 15 to 36 orders that had been answered by then.

**Cause.** Their `commit_ts` was dated up to 250 ms after their answer, and a restore selects by that date.

**Fix, cost and test.** Those of [the early sale window](bug-metadata-handover-shifts-sale-window.md). The original script now finds all 227 orders.
