# HTTP accepted a number with an empty exponent

**Found by** an independent check of the clients.

**Symptom.** `"amount":1e` placed an order for 1.

**Cause.** `protojson` accepts that form.

**Fix.** A body that `protojson` has read must also pass `json.Valid`.

**Cost.** One more scan of each body that does not take the shortcut for plain orders.

**Test.** `TestJSONNumberWithAnEmptyExponentIsRefused`.
