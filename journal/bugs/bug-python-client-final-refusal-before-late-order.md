# The Python client took a placement's `FAILED_PRECONDITION` for final

**Found by** an independent check of the fixes for wrong answers.

**Symptom.** At the end of an upgrade it raised `RequestError`, and its delayed first send committed.

**Cause.** That answer stores nothing.

**Fix.** After an unanswered send only `ALREADY_EXISTS` is final for a placement, as in the Go client.

**Cost.** None on the order's path.

**Test.** `TestRequestErrorMeansThatNoSendCanTakeEffect`.
