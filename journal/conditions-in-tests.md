# Tests that waited for time instead of a condition

On a slow machine a sleep ends in another state than the test means, and a check that nothing happens for 200 ms passes without checking.

| Test | Before | Now |
|---|---|---|
| `fault`: the four tests with stored orders | 13 s, for a checkpoint | Each server has finished a checkpoint, and buffers less than 1 KiB. |
| `fault` `TestDamagedLogAndManifestChangeNoOutcome` | 2.5 s after a kill, and 20 ms after the decision | The metadata group lists a running leader for every shard; no lock is left. |
| `fault` `TestAcceptedLossContinuesAfterEveryLogHasLostItsEnd` | 1 s, for frames that can be lost | `END` has advanced twice on every server. |
| `gateway` `TestHTTP1RequestIsReservedWhileItsBodyIsDiscarded` | The reservation stays for 200 ms. | It exists after the server has read a byte of the body, which only the discarding does. It fails if the handler's return releases it. |
| `examples/python` `TestTimeoutBoundsTheWholeCall` | A call with a timeout of 1 s takes less than 8 s. | The timeouts of its waits add up to at most 1.25 s. It fails with a send timeout of 2 s, which passed before. |
| `sim` `TestSeeds` | The required paths included those of the scripted tests that ran earlier. | It subtracts the counts at its start. Seeds 1 to 100 reach every path by themselves. |

The bound in `client/callback_test.go` and the negative check in `transport/version_test.go` went with the support for mixed versions.

**A wrong guess.** The first condition for a checkpoint was an empty write buffer. That took 20 to 40 s instead of 10, because the oracle adds
37 bytes a second to the metadata group's buffer, which is empty only just after its own checkpoint.

The remaining sleeps of `test/fault` are poll intervals, or the duration of a fault.
