# A balancer's retry turned an unknown outcome into a refusal

**Found by** an independent check of the clients.

**Symptom.** Behind HAProxy with the documented settings, orders whose only call was answered 429 committed.

**Cause.** `retry-on all-retryable-errors`, like `non_idempotent` in nginx, repeats a request that was sent, and forwards only the
last answer.

**Fix.** The documented settings retry only a request that was never sent. The caller sees 502 or 504, and repeats the call
knowing that a send is unknown.

**Rejected.** A gateway cannot recognize the repeat: neither balancer marks it, and a refusal under overload cannot afford a
lookup. Rewriting 429 to 503 in the balancer would miss gRPC statuses and the other refusals.

**Cost.** A gateway's crash reaches callers as an unknown outcome. Existing deployments must change their settings.

**Test.** `TestDocumentedBalancersNeverRepeatAWrite` in `deploy` runs both programs with the settings that it reads from the
manual.
