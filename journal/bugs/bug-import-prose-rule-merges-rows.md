# The rule for prose let stray quotes merge two rows again, and four names hid a redemption

**Found by** an independent check of the import's fixes, in dry runs.

**Symptom.** Under `item_id,name,stock`, `A1,"TV,5` above `A2, TV 40",7` stored 7 for A1, and no A2. Coupons with `redeem_status` or `redeemed_before` `yes`,
`used_in_period` `1` or `voucher_redemption_status` `complete` were imported as unredeemed. 838b2c3 does the same.

**Cause.** A delimiter before a space counted as prose on every line. The names were unknown, or had the word of a rule.

**Fix.** If the quoted cell precedes the number and its first line ends like a row, its last line is split at every delimiter. The names are marks, and an unknown word under the last refuses the file.

**Cost.** `alice,"Via Roma,12` above `Milano, IT",100` is refused, with the cause.

**Test.** `TestStageRefusesRowsThatStrayQuotesMerge`, `TestStageRefusesUnknownWordsForARedemption` and the cases of redeemed columns in `internal/csvimport`. The new cases fail without the fix.
