# `check-stop` refused the restart of a near server beside a distant zone

**Found by** an independent test of the operator's procedures.

**Symptom.** With one of three servers at a round trip of 150 ms and 250 orders a second, 2 of 60 checks passed. The others said that the distant voter "lags behind the leader".

**Cause.** A leader reported a voter as lagging unless it had acknowledged what was committed 50 to 100 ms ago, and had at most two heartbeats
to answer. That is the test for a successor, and a longer round trip cannot meet it.

**Fix.** The report allows a voter 600 ms for both, which covers every round trip that `check-stop` does not refuse as a slow link. The leader's own
conditions for a transfer of leadership and for a change of members are unchanged.

**Test.** `TestVoterLagsOnlyBehindASlowLink` in `internal/replication/replica`.

**Cost.** A voter that stops acknowledging is reported as lagging half a second later.
