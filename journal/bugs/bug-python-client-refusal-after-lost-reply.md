# The Python client reported a refusal after its own send had committed

**Found by** an independent check of the clients.

**Symptom.** A lost reply followed by a 401 raised `RequestError`, and the order was held.

**Cause.** The client did not remember an unanswered send, and took every status but four for a final refusal.

**Fix.** It classifies by gRPC code. After a send that may have taken effect, only an answer about the stored state is final. A
reply that is not the API's, such as a proxy's page or a redirect, is unknown and is repeated.

**Cost.** None on the order's path.

**Test.** `TestRequestErrorMeansThatNoSendCanTakeEffect` in `examples/python`.
