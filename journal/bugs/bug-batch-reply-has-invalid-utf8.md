# One ID that was not UTF-8 hid the results of a batch

**Found by** an independent check of the clients.

**Symptom.** The standard decoder rejected the reply, after the batch had taken effect.

**Cause.** The gateway echoed the ID in a proto3 string.

**Fix.** Batches and streams share `GetEchoedID`, which omits such an ID. The Go client and the command match results by index.

**Cost.** None on the order's path.

**Test.** `TestBatchOfMalformedIDsHasADecodableReply` in `internal/gateway`.
