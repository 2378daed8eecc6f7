# The expiry alert ignored CA certificates, and readiness ignored expiry

**Found by** an independent check on real processes.

**Symptom.** 20 s before an intermediate expired, the gauge showed 365 days. After any expiry, `/readyz` stayed 200 although no peer could connect.

**Cause.** The gauge was the leaf's `NotAfter`, and nothing read the expiry after the start.

**Fix.** `Credentials.ExpiresAt` is the time at which the last verified chain has an expired certificate. The gauge exports it, and from then on a server or gateway is unready and says why.

**Cost.** A balancer that does not verify certificates now drops a gateway whose certificate has expired.

**Tests.** `TestCredentialsExpireWithTheFirstCertificateOfTheirChain`; `TestReadinessReportsAnExpiredCertificate` in `cmd/jorvik`.
