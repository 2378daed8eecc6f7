# The Go client took some resets of a stream for refusals

**Found by** an independent reading of the clients. No real proxy was seen to send these resets.

**Symptom.** After `RST_STREAM` with `ENHANCE_YOUR_CALM`, `FLOW_CONTROL_ERROR` or `INADEQUATE_SECURITY`, a write failed without `ErrUnknown`.

**Cause.** A single call classified gRPC's code before it converted the errors of broken streams.

**Fix.** It converts first.

**Cost.** None.

**Test.** `TestResetStreamIsNotARefusal`.
