# After a rollback of all disks, a running gateway stopped placing orders

**Found by** an independent check of the documented limits.

**Symptom.** All three disks were restored from copies. A gateway that kept running answered almost no order, and was sometimes ready.

**Cause.** The locator and the router ignore a leader of a lower term than they have seen, as they must for a deposed one.

**Fix.** Following the lower term would hide that confirmed orders may be gone, so the gateway closes its connections to
the servers, logs the evidence and exits with 1. Any of these is evidence:

- A metadata leader of a superseded term confirms its leadership with a quorum. A deposed leader cannot. Another server
  than the known leader is asked only once that has been silent for 5 s, so one stray server cannot stop the gateways of a working cluster.
- The metadata leader's history lacks a term in which it has served the gateway. The first election after a start [skips terms](bug-diverged-copy-overrules-intact-replicas.md), so its term is often higher.
- The directory's version falls within one term.
- The leader that the directory names answers for 5 s in a superseded term of its shard, and no other leader answers.

The simulation fails a seed in which a gateway reports a rollback.

**What remains.** A rollback goes unnoticed if the copies are from the metadata group's last term, and no shard's term has fallen. The gateway then works.
A restarted gateway has no memory, and serves the earlier state.

**Cost.** None in normal operation.

**Tests.** `TestGatewayReportsARollbackOfAllDisks` in `internal/node`, and `TestOnlyALastingLeaderOfAnOlderTermIsARollback` in `internal/router`.
