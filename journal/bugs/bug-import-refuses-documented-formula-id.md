# `import` refused the documented ID form `="007"`

**Found by** an independent test of the importer.

**Symptom.** The row `="007",5` gave `bare " in non-quoted-field`. Only `"=""007"""` worked.

**Cause.** The form is not CSV, so the strict reader refused the row before the ID's parser saw it. The old test called that parser directly.

**Fix.** A transformer before the reader quotes each cell that is exactly such a formula, in any column, and leaves quoted cells alone.

**Rejected.** `LazyQuotes` accepts every other stray quote too, and those [merge rows](bug-import-stray-quotes-merge-rows.md).

**Cost.** With the [check for totals](bug-import-accepts-total-row-at-top.md), `import accounts --dry-run` of 3 million rows takes 2.6 to 2.7 s instead of 2.2 to 2.5 s (three alternating runs on three busy cores).
A first version that examined each byte, and compared every ID with each word, took 40% longer than the old one.

**Test.** `TestStageReadsTextFormulas`.
