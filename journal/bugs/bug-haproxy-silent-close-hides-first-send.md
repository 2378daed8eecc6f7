# curl resent a committed order unnoticed, and reported a refusal

**Found by** an independent check of the clients.

**Symptom.** Behind HAProxy with the documented settings, a gateway died after a commit. The order's only call was answered 429.

**Cause.** If a request is not the first of its connection, HAProxy closes that connection instead of answering 502. libcurl then resends the request on a new one.

**Fix.** The documented settings have `option httpclose`, so every request is the first. The manual names the other deployments that allow a resend, and the
refusal says that it covers no earlier send. nginx answers 502 on a reused connection too.

**Rejected.** A gateway cannot [recognize the repeat](bug-balancer-retry-turns-unknown-into-refusal.md).

**Cost.** New connections for each HTTP/1.1 request through HAProxy, which was not measured. Existing deployments must add the option.

**Test.** `TestDocumentedBalancersNeverRepeatAWrite` in `deploy` reuses connections, and lets its client resend.
