# The Python client's backoff overflowed

**Found by** an independent check of the clients.

**Symptom.** The 1,025th attempt of a call raised `OverflowError`.

**Cause.** `0.01 * 2**attempt_index` was computed before its limit applied.

**Fix.** The delay doubles up to its limit.

**Cost.** None on the order's path.

**Test.** `TestBackoffDoesNotOverflow` in `examples/python`.
