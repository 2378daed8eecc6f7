# A new leader expires holds late

**Found by** an independent test of real processes.

**Symptom.** After the split of a shard with 24 million holds of seven days, on one core, 11 of 886 short holds expired late, by up to 4.1 s.

**Cause.** A block has only an upper bound on its expiries. So a leader's first load reads every order whose deadline is ahead, and finds the due ones among them.

**Fix.** None yet, and none was tried. A lower bound for each block would skip most of them, but changes the stored format. A replicated bound on the next
expiry, beside the cursor, would spare the load only while no short hold is pending.

**Test.** `TestKnownBugFirstLoadOfExpiriesReadsEveryDistantDeadline` in `mvcc` passes while the bug exists.
