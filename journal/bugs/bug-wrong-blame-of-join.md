# Two faults were blamed on `--join`

**Found by** an independent check of the operator's commands.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A server that advertised a closed port never joined, and gave no warning. | Only the peer that refused it knew the reason. | The peer sends the reason before it closes the connection. The server logs it, and puts it first in `/readyz`. | `TestReadinessNamesAnAdvertisedPortThatIsClosed` in `internal/server` |
| A gateway whose cluster had been created again logged nothing. | It discarded the servers' "wrong cluster" replies. | It keeps the last one until its leader answers, logs it once a call has timed out, and gives it in `/readyz`. | `TestGatewayNamesTheClusterThatHasReplacedItsOwn` in `internal/node` |

**Cost.** One control frame, which only peers of version 3 receive.
