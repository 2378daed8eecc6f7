# Tests of the clients and of faults failed on a starved CPU

**Found by** a run of the whole suite on two busy cores, and by repeating these tests beside busy loops and with pauses of up to 0.9 s.

| Test | Symptom | Cause | Fix |
|---|---|---|---|
| `TestRollingUpgradeOfServersBeforeGateways`, and every fault test without retries | Unknown outcomes: "gateway closed the stream or stopped responding". | The client interrupts the requests of a gateway that is silent for `FailoverTimeout` while another responds, as documented. Without retries they stay unknown. A gateway paused for 1.2 s gave that error in 3 of 3 runs. The failed run's logs were not kept, but no gateway was restarted at that time. | Each gateway has its own client, with the same settings, so both must hide a server's restart. The paused gateway then failed 0 of 3 runs. |
| `TestOrdersLeaveAGatewayWithoutOutcomesAndReturn` | The gateway did not get its share back within 20 s, in 2 of 28 runs. | The client compares latencies, so scheduling delays keep a gateway slow, and one of 375 ms stops its trials for 7 s. | It runs on a simulated clock, over in-memory connections. The share returned after 8.12 to 8.13 s in 21 runs. It fails without trials, and without the mark of a slow gateway. |

The fault tests also built a release for each test that needs one, at 30 to 40 s of CPU each, beside running clusters. They now build each once.

**Left as it is.** These need more starvation than CI has.

- With `-race` at 200 sessions a second and about 1.5 cores a cluster, the open-loop traffic builds a backlog after a partition.
  `TestPartitionLeaders/isolated` got no answer in 90 s, and the other three cases waited up to 78 s.
- With `-race` and under one core, `TestStormsAreAnsweredWithoutQueueing` gets refusals, and more retries than its limit.
- Without `-race`, at about 0.6 cores a cluster and with 10 ms added to each sync, `TestRollingRestartFailsNoOrder` had one order refused as overload.
- With those 10 ms on the two upgraded servers only, `TestRollingUpgrade` timed out in `waitUntilReplicated`, which allows no warning: the two
  reported their link as slow for 90 s. With the delay on all three servers it passed twice.
- `TestPlaceOrderClassifiesAnswers` fails if its process is paused for most of a 2 s timeout.

**Disproved.** The damage tests sleep 13 s for checkpoints that start after 10 s. They passed with 80 ms added to each sync, and with 300 ms to each `fsync`.

**Cost.** The client's `Config` has an unexported field for the in-memory dialer.

On 7713879, the README's test command ran on two cores that a CI run with `-race` also used. Only `TestRollingRestartFailsNoOrder` failed: a restart took 6.9 s, and orders were refused as overload.
