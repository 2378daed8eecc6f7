# A batch's large reply looked like a refusal

**Found by** an independent check of the clients.

**Symptom.** `BatchCancelOrders` with `include_orders` cancelled 10,000 orders, and the caller's gRPC library reported the 4.5 MB
reply as `RESOURCE_EXHAUSTED`.

**Cause.** The reply had no size limit. Error messages and echoed IDs could exceed 4 MiB too.

**Fix.** An order changes only after its result has a reservation in the reply (`order/batch_reply.go`). The others get
`RESOURCE_EXHAUSTED` in their own results, and are unchanged. Error messages are added last, while they fit.

**Rejected.** Measuring all orders first doubles the lookups, and misses an order that commits in between. A limit from the
largest possible order would allow about 130 IDs.

**Cost.** A caller that accepts larger replies needs a second batch too.

**Test.** `TestBatchReplyFitsTheDefaultMessageSize` and `TestBatchOfMalformedIDsHasADecodableReply` in `internal/gateway`.
