# `check-stop` allowed a stop although the remaining voters could not reach each other

**Found by** an independent check of the operator's commands.

**Symptom.** It allowed the stop of the only server that reached both others, and no order got an outcome afterwards.

**Cause.** Each remaining voter was judged by its own readiness and by the view of the leader that was about to stop.

**Fix.** Every server reports the members of its groups whose heartbeats do not arrive. `check-stop` refuses if any two running voters of an
affected group, other than two that both stop, lack a link. The stopping one counts, because it could not rejoin. `placement.Node.FindFault` is
the one definition for this command, for placement and for the progress of a decommission.

**Rejected.** The probes' suspects: they include a distant zone for good, which would forbid every restart. They are used only for a server of
838b2c3, which reports nothing else, and only if both ends suspect each other.

**Cost.** No voter of those groups may stop until the link works. A link that broke within the last second is not seen.

**Test.** `TestCheckStopFindsABrokenLinkInAnIdleCluster` in `internal/node`, and `TestListStopObstacles` in `internal/meta`.
