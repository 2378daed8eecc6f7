# Batches on one HTTP/2 connection deadlocked

**Found by** an independent test of the clients and interfaces.

**Symptom.** Thirty batches of 5,000 orders on one connection left an idle gateway silent for 10 s, and then 7 to 15 were refused. Single orders on that connection waited too.

**Cause.** A request reserved about 20 MiB before it was read. The unread bodies of those that waited filled the connection's window, so the holders never got the rest of theirs.

**Fix.** Rule 1 of [limits.md](../limits.md). A request reserves its encoded size in the input pool, is read completely, and only then waits for the memory of its work. The thirty batches take 0.4 s.

**Test.** `TestConcurrentLargeBodiesOfOneHTTP2ConnectionAreAllRead` in `gateway`; `TestUnreadRequestDoesNotWaitForIncompleteOnes` in `budget`.

**Cost.** The input pool takes up to an eighth of `--memory`. A burst beyond it is refused after 0.1 to 1 s instead of 10 s.

**Changed test.** `TestStalledBodiesAreEvictedWhileOthersCommit` waited for 20 stalled bodies of 1 MB to take the oversized grant, which no unread request gets now. It fills the input pool instead, and also requires that a large request then succeeds.
