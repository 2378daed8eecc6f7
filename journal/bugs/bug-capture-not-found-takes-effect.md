# A capture that was reported as not found took effect

**Found by** an independent check of the clients.

**Symptom.** After a failover the Go client returned a plain `NotFound`. The order then committed, and the delayed first send
captured it.

**Cause.** The client took `NotFound` as settling earlier sends for every write. Refunds and adjustments record that answer, but a
capture records nothing.

**Fix.** `settlesEarlierSends` knows the method. Single calls, shared messages and batches all use it, and a batch tracks
unanswered sends for each order. The checkout example looks at `ErrUnknown` before the code, and the Python client has the same
rule. One existing case required the wrong answer, and now requires `ErrUnknown`.

**Rejected.** A fence for the capture would abort an order whose payment merely arrived early.

**Cost.** None on the order's path.

**Test.** `client/lost_send_test.go`, which also covers every other write, and
`TestPaymentStaysPendingWhileALostCaptureMayTakeEffect`.
