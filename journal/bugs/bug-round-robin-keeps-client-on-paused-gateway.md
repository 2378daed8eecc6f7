# Behind nginx, the Go client never left a paused gateway

**Found by** an independent test of the clients behind balancers.

**Symptom.** With one of two gateways paused, none of the orders of the next 45 s committed.

**Cause.** A stream was replaced only directly after a successful health check. That check took the healthy gateway's turn, so the stream got the paused one.

**Fix.** The checks run in the background. A stream is replaced if one has succeeded in the last two seconds, and if others have failed, only while the latest has not succeeded: the next turn is then a healthy gateway's.

**Rejected.** Replacing at an arbitrary moment gives the healthy gateway only about three times in four (calculated), and the periods of the checks and of the stall can lock on the wrong phase.

**Test.** `TestOrdersLeaveAPausedGatewayBehindARoundRobinBalancer`. Its first mock reported no cluster ID, so each stream began with a further check, which took the turn.
