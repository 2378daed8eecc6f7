# Silent connections made a server's health checks fail

**Found by** an independent check of the limits before authentication.

**Symptom.** While one address kept reopening 100 silent connections to a server's `--http-listen`, 98 of 100 checks of `/healthz` from another failed.

**Cause.** The listener counted each connection as an unread scrape of 1 MiB, so it kept only 32, and closed the oldest whatever its source.

**Fix.** It uses an `anonymous.Pool` with the same memory. A connection costs 64 KiB, and grows to 1 MiB with its input and requests. A constant cost would have left
a check 16 ms against the same flood from many addresses. The connections above a gateway's limit had the same order of eviction, and now use such a pool too.

**Cost.** A small server keeps more sockets open, though never more than 1,024. A scrape costs 1 MiB at once, so a flood from many addresses can still displace it.

**Tests.** `TestSilentConnectionsDisplaceNoHealthCheckOfAnotherSource`, and `TestMonitoringServerLimitsUnfinishedScrapes` for the unchanged bound.
