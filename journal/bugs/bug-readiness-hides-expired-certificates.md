# `/readyz` blamed `--join`, or advised a declaration, for expired certificates

**Found by** two independent checks of the clients and of security, on real processes.

**Symptom.** After every server's certificate had expired, a new gateway said "check --join", and the first renewed server advised `declare-lost` of the others.

**Cause.** The transport only logged a failed TLS handshake. To every other layer the peer was silent.

**Fix.** The transport keeps a certificate's rejection until that peer's next dial, or for 10 s. An unready gateway or empty server reports it instead of `--join`.
Any other unready server reports it first, and keeps its own reason, because a third voter may really be down. A ready process stays ready.

**Cost.** None.

**Tests.** `TestReadinessNamesExpiredCertificatesOfPeers` in `internal/server`, which fails without the fix, and `certificate_failure_test.go` in `internal/transport`.

**Follow-up.** An independent check read two faults in the message. One peer with another CA hid the advice to run `jorvik init`, and one expired certificate made all rejected peers "running and not lost".
The advice now follows such a failure, and that remedy lists only peers with expired certificates: `TestCertificateOfAnotherAuthorityKeepsTheDefaultAdvice`, `TestOnlyPeersWithExpiredCertificatesAreReportedAsRunning`.
