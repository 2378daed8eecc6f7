# An import inverted a flag whose column named both states

**Found by** an independent check of the [fix for whole cells](bug-import-matches-parts-of-cells.md).

**Symptom.** Under `Used / Not used` or `Redeemed (0 = not redeemed)`, `--skip-redeemed` imported the spent coupon and skipped the unspent one, with exit status 0.

**Cause.** Any name with a negation counted as a remainder, such as `unused`.

**Fix.** If a name has a word such as `used` outside its negation, only words for the state are known under it, and a flag or count refuses the file.
A second check added `Uses (0 = unused)`, and negations such as `non_redeemed`, which are now all read as `unused`.
`lifetime_uses` and three similar names, which the earlier fix had stopped reading, are read again.

**Cost.** Such a file needs its column renamed. A name with the word of a rule, such as `Used (1=used, 0=valid)`, was still ignored and reported, until a [later fix](bug-import-guesses-column-meaning.md).

**Test.** `TestStageRefusesFlagsUnderANameWithBothStates`.
