# A flood closed established HTTPS connections

**Found by** an independent test of real processes.

**Symptom.** With 3,800 busy connections, up to 754 requests ended with EOF or 503 instead of 429.

**Cause.** Everything that was read before a handler started counted as a header, at 40 bytes for each byte, and needed an eighth of the pool to be free.

**Fix.** Rule 1 of [limits.md](../limits.md). A writer's connection that has served a request takes that charge from the input pool when the other has no room.

**Test.** `TestEstablishedConnectionOutlastsAPoolWithoutRoomForHeaders` in `gateway`.

**Cost.** Stalled headers of such connections can fill the input pool until they are evicted.
