# An undefined filter in the TypeScript client listed every shopper's orders

**Found by** an independent test of the clients.

**Symptom.** `listOrders({ shopperId: session.shopper?.id })` returned all orders for a session without a shopper. So did `""`, the other filters, and `listLedgerEntries`.

**Cause.** Protobuf sends an empty string as an absent field, and the client refused a present `undefined` only for numbers.

**Fix.** A filter that is present and `undefined` or empty gives `INVALID_ARGUMENT`, as over HTTP, and the type of the request forbids `undefined`. The watches have no filters, and refuse unknown fields.

**Not changed.** A message from protobuf's `create` has `""` in every omitted field, so only its `undefined` can be refused. The same holds for Go's `OrderFilter`, whose empty field
cannot be told from an omitted one. Pointer fields would stop every program from compiling, so the manual and the type's comment name the danger.

**Cost.** A program that passed `undefined` for "no filter" must omit the field.

**Test.** "a filter that is undefined or empty fails, and does not select every row" in `input.test.ts`.
