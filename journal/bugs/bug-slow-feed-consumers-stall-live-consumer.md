# Slow feed consumers stalled a live one

**Found by** an independent test of real processes.

**Symptom.** Beside 40 slow consumers, a live one got 35 responses in 20 s, or ended with `RESOURCE_EXHAUSTED`.

**Cause.** Lagging watches filled the pool with their windows, so every read of 20 MiB queued for the oversized grant.

**Fix.** Rule 3 of [limits.md](../limits.md). Full windows have a share, and a read with a small one reserves 4.4 MiB. The live consumer gets 263 responses, with one silence of 3 s.

**Test.** `TestWatchesBeyondTheirShareGetSmallWindowsAndEveryOrder` in `gateway`.

**Cost.** As in [the report on their memory](bug-feed-catch-ups-exceed-gateway-memory.md).
