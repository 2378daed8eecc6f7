# Two tests under internal/ depended on the machine's speed

**Found by** runs of the packages' tests on a starved CPU, with random pauses (SIGSTOP), and with delayed fsyncs (`strace -e inject`).

| Test | Trigger | Cause | Fix |
|---|---|---|---|
| `TestSeedNameReachesEachOfItsServersInTurn` | A pause of 0.3 s during a handshake: 13 of 60 runs failed. | After `attemptDelay` the transport dials the name's next address too, and that server may answer first. | The test runs on `synctest`'s clock, over pipes. |
| `TestLookupMayOutlastTheDialAndProbeTimeouts` | 150 ms for each fsync. | The test probed the server once, while that was still creating its directory. | The test waits until the server serves. |

The product was right in both cases, and the assertions are unchanged.

## What passes

- The packages that use sockets or processes, with pauses of up to 2 s beside a saturated CPU, most of them with and without `-race`.
- Each `rapid` property, with 50,000 cases.
- Two runs of each simulated package execute the same blocks equally often (`-covermode=atomic`), apart from random inputs, the tests on
  real goroutines, and loops and sorts over maps.

## What still fails

These exceed the product's own timeouts, so the tests stay as they are.

- A gateway that is paused for 3 s fails a command of `internal/cli` at `connectTimeout`.
- If every fsync takes 150 ms, the import of 5,001 coupons exceeds the command's 30 s. At 600 ms, clusters do not become ready.
