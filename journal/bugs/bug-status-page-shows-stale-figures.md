# The status page showed old figures in a total outage

**Found by** an independent check of the status page.

**Symptom.** With two of three servers dead it said "degraded", 3 / 3 nodes and 13 / 13 shards, with the cause "signal timed out".

**Cause.** A failed refresh kept the previous figures, and the page's timeout equalled the gateway's.

**Fix.** A failed refresh clears its figures. Without a status, or with no shard that answers, the page says "unavailable" with
the gateway's reason.

**Cost.** None on the order's path.

**Test.** `TestStatusPageShowsNoFiguresWithoutAQuorum` in `internal/gateway`, in Chromium against real processes.
