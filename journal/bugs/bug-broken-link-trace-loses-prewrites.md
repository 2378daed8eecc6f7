# A trace of lost commits left one order unknown

**Found by** an independent run of the degraded-server traces with more seeds: 8 of `TestLocksSettleAcrossABrokenLink` on 838b2c3.

**Cause.** The test was wrong. To lose the gateways' commits, it dropped every message that had one. One prewrite shared a message with
another order's commit, was repeated with it every second, and was dropped for all of its 12 s. "Unknown" is the right answer to that.

**Wrong guess.** That a classic attempt had lost its deciding commit. No such commit was sent.

**Fix.** The test removes the commits from a message and delivers the rest. Every commit is still lost, and the assertions are the same.

**Test.** `TestLocksSettleAcrossABrokenLink` in `test/sim`, with seeds 1 to 30.
