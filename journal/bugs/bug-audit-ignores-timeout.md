# `audit` ignored `--timeout`

**Found by** an independent check of the data tools.

**Symptom.** With `--timeout 3s` it waited for two minutes.

**Cause.** The connection pool of `audit`, `bench` and `verify` had fixed timeouts.

**Fix.** It uses the configured timeout, which also bounds the last attempt.

**Cost.** None on the order's path.

**Test.** `TestTimeoutBoundsACallWithItsRetries` in `internal/gatewaypool`.
