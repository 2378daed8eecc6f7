# An import judged a coupon by a part of a cell

**Found by** an independent check of the clients.

**Symptom.** Coupons with `unused` "no (order 1234)" or `redemption_status` "Expired - not used" became spendable.
`uses` "0/1" and MySQL's zero date counted as redemptions, so `--skip-redeemed` left out unused coupons.
Files with `State` "Texas", `status` "instock" or text under `Not used with` were refused, although 838b2c3 imports them.

**Cause.** The rules searched cells for a digit or a negation, and column names for "not" or "available". Each earlier fix had added such a search.

**Fix.** A cell is redeemed, unredeemed or unknown. The first two need a match of the whole cell: a flag, a count, a date or known phrases.
An unknown cell refuses the file. A name with a negation, or with a noun such as "usage", counts only if its other words are known or it ends as `usage_count` does,
and is otherwise ignored and reported. An item's `state` refuses the file only with a known word for "off".

**Cost.** Free text such as "yes - do not reissue" under `redeemed` was a mark in 838b2c3, and now refuses the file even with `--skip-redeemed`.
A file with its own status words, or a coupon file with a region such as "Bavaria" under `state`, must be edited. The message names the line, the column and the cell.

**Tests.** Those of `internal/csvimport/redemption_test.go`.
