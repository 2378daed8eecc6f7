# Behind a balancer, a gateway's crash ended the Go client's calls

**Found by** an independent check of the clients.

**Symptom.** Watches and calls failed at once with `Internal`.

**Cause.** gRPC reports a stream that a proxy ends or resets with a code of its own choice. For some resets that is
`ResourceExhausted`, which also read as a refusal.

**Fix.** `convertError` turns those errors into `Unavailable` for orders, calls and watches. Only their messages identify them, so
the test produces each through the library.

**Rejected.** Retrying every `Internal` would hide a gateway's report of corrupt data behind a timeout.

**Cost.** None on the order's path.

**Test.** `TestStreamsThatAProxyBreaksAreRetried` in `client`.
