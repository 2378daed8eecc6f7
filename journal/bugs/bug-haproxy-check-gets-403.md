# The documented HAProxy check got 403 from a loopback gateway

**Found by** an independent check on real processes.

**Symptom.** `option httpchk GET /readyz` marked a gateway without tokens as down.

**Cause.** The check sends no `Host`, and the guard against DNS rebinding required a loopback name.

**Fix.** `/healthz` and `/readyz` accept a request without a `Host`. A browser always sends one.

**Cost.** None.

**Tests.** `TestHealthCheckNeedsNoHost`.
