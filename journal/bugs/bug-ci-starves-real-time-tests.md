# Two gateway tests failed in CI under the race detector

**Found by** CI, on a machine about 1.5 times slower than the one on which the same commit had passed.

**Symptom.** `TestUnreadReplyIsReservedUntilReadOrCancelledOrDisconnected` saw 623,424 reserved bytes and required more than 640,000.
`TestPagesOfLargestOrdersFitTheDefaultMessageSize` got "a shard did not answer in time" from `ListOrders`.

**Cause.** `go test ./...` ran 32 packages at once, and each simulated package starts a thread for every core.
The tests with real servers got a fraction of a core each.

- The first test was wrong. It assumed that a page has all 5,000 coupons, but a page ends after 3 s. With that duration set to 0 it fails with the same 623,424 bytes.
- The second failure repeats with `-race`, 32 threads and two cores. There other large reads fail with the same message, and a logged one had heard
  nothing from its shard for 2.8 s. That is the documented answer after 2 s of silence. CI's output does not exclude the 12 s deadline, which has the same message.

**Fix.** The first test leaves a `ReadSnapshot` of the same coupons unread, whose reply has a fixed size. It fails if a queued reply is not charged.
`.ci/run` runs the simulated packages first, and then four of the others at a time. The second test is unchanged.

**Other tests with short pages.** With a duration of 0, the packages of the clients, commands and examples pass. The known-bug test of `Restore`
took an empty end marker for a row, and now drops it. Three gateway tests still expect one page of at most 40 rows, which ends early only if it takes 3 s:
`TestAvailabilityLimitsOnlyPlacements`, `TestHTTPRoutes` and `TestRestoreReproducesSnapshotAndOutcomes`.

**Rejected.** Retrying `UNAVAILABLE` in the fixture would [hide unknown outcomes](bug-test-retries-hide-unknown-outcomes.md).

**Cost.** CI takes longer. The README's test command alone still runs all packages at once, without the race detector.
