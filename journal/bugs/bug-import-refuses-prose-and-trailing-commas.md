# Imports refused addresses and trailing commas, and ignored unknown words for a redemption

**Found by** an independent check of the fixes to imports, and a review of their rules.

**Symptom.** A quoted address with the line `Via Roma, 12, Milano, IT` was refused as a row. So was a file under `coupon_code,redeemed,description` whose rows end with a comma.
A coupon with the `redemption_status` `complete` was imported as spendable.

**Cause.** The checks tried readings that no mistake produces: a comma in prose as a delimiter, and a shift that starts in no cell. Unknown text under some names counted as no mark.

**Fix.** Three rules replace those guesses.

- A quoted line is split as the file's rows are. If those have no space after a delimiter, one with a space is prose. A line with exactly the header's cells is still refused, as in 838b2c3.
- A shift starts only in a text or a number, so the cells up to the first one stay in their columns. A first version took the `0` of `0,15` for a flag.
- Under a name that can only be about redemptions, text that is not known as a mark or as its absence refuses the file. A word that is missing from the lists now causes an error, not a wrong value.

**Rejected.** Refusing every cell of several lines, every surplus cell, or all unknown text beside a word of redemption. Each is simpler, and refuses files that 838b2c3 documents as valid.
A stray quote in one row and spaces in only the next are the same bytes as the address, so `import` reports every file with cells of several lines.

**Cost.** In a file with spaces after its delimiters, a quoted line such as `aisle, 7` is refused.

**Tests.** `TestStageRefusesRowsThatStrayQuotesMerge`, `TestStageRefusesShiftedCells`, `TestStageRefusesUnknownWordsForARedemption` and `TestStageCountsRowsOfSeveralLines`.
