# After an accepted loss, a shopper's orders could not be listed

**Found by** an independent test of recovery.

**Symptom.** `ListOrders` gave `DATA_LOSS` for 15 of 100 shoppers, permanently.

**Cause.** A hold had outlived its order's record, and the listing failed the whole page for it.

**Fix.** The listing omits such a hold. The audit still reports it. A hold that has a copy of its lost record is still listed, because reading every record would double the listing's cost.

**Test.** `TestShopperListingOmitsAHoldWhoseOrderWasLost` in `test/sim`. The original script passes.
