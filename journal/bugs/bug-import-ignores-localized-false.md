# An import made revoked and spent coupons spendable

**Found by** an independent check of the clients.

**Symptom.** Rows with `FALSCH` under `active` or `FAUX` under `unused` were imported, and orders with them committed. So were `inactive` under `active`,
`deactivated` under `status` and `expired` under `code_status`.

**Cause.** These columns had a list of words that forbid use, and every other word permitted it.

**Fix.** A cell under such a column must be known to forbid or to permit use, or it refuses the file. The booleans of localized spreadsheets are known,
so `FALSCH` under `used` is no mark either. `NULL` under `order_id` refuses the file, where it used to mark the coupon as redeemed.

**Cost.** A file with its own words under `status` must be edited. The message names the line, the column and the value.

**Tests.** `TestStageRefusesUnknownWordsThatMayForbidUse` and `TestStageReadsLocalizedBooleans` in `internal/csvimport`.
