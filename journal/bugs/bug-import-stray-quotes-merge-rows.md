# Stray quotes merged two rows of an import

**Found by** an independent check of the data tools.

**Symptom.** With a ditto mark in two adjacent rows, the first shopper got the second's balance.

**Cause.** The check looked only at the text inside the cell, after trimming had removed its line breaks.

**Fix.** It runs before trimming, and also joins the first and last lines with the cells around them. Both must look like rows, so
that an address of two lines still loads.

**Cost.** None on the order's path.

**Test.** `TestStageRefusesRowsThatStrayQuotesMerge` in `internal/csvimport`.
