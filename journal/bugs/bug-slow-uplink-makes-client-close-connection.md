# On a slow uplink, the Go client closed a working connection

**Found by** an independent test of [an earlier fix](bug-blocked-order-stream-is-not-replaced.md), which had caused it.

**Symptom.** At 512 kbit/s, up to all of 1,300 orders of 1 KB ended unknown.

**Cause.** A message of 1 MiB took over 7 s, and the health checks timed out behind it. That looked like a balancer that has stopped reading. The resent orders formed another such message.

**Fix.** The client does not close a connection to which it has written 16 KiB at once in the last 21 s. That covers a large unary request in front of the orders too.

**What failed.** Taking the peer's window updates for progress: a gateway's connection window is 16 MiB, so none arrives during one message. A write's return shows only that a buffer had room.

**Cost.** A client that sends such messages leaves a blocked HAProxy connection by its keepalive, after 15 s, as c7968569 did.

**Test.** `TestConnectionIsKeptWhileItsOrdersAreUploaded`.
