# An invalid order broke the status page's table of hot items

**Found by** an independent check of the clients.

**Symptom.** An invalid item ID entered the hot items under overload, and the read of their stock is invalid with it.

**Cause.** Overload refuses an order before its validation, and refused orders count toward hot items.

**Fix.** Only a valid ID is tracked.

**Cost.** One validation for each newly sampled item.

**Test.** `TestInvalidItemOfARefusedOrderIsNoHotItem`.
