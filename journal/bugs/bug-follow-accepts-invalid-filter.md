# `export orders --follow` accepted an invalid filter

**Found by** an independent check of the clients.

**Symptom.** With a `--sale-id` of 200 bytes, it ran and printed cursors but no order. Without `--follow` the command refused the filter.

**Cause.** The feed has no filters, so the command applies them itself, and no gateway checked them.

**Fix.** The command calls the gateway's validation, `order.ValidateOrderFilters`, before it writes anything.

**Cost.** None. No order can match such a filter.

**Test.** `TestExportRefusesAnInvalidFilterAlsoWithFollow` in `internal/cli`.
