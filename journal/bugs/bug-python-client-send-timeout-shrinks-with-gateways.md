# Many gateways made the Python client's sends too short

**Found by** an independent check of the fixes for wrong answers.

**Symptom.** With 90 healthy gateways that answered in 400 ms, no call succeeded.

**Cause.** The first fix of its timeout divided it among all gateways.

**Fix.** It is divided among at most three.

**Cost.** None on the order's path.

**Test.** `TestManyGatewaysDoNotShortenASend` in `examples/python`.
