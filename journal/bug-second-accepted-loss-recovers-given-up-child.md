# A second accepted loss recovered the child of a split that the first had given up

**Found by** an independent check of the [recovery from a returned disk](bug-returned-disk-disputed-after-accepted-loss.md). **Open.** The commit before that fix does the same, but the fix may allow it in more layouts.

**Symptom.** A parent continued from a copy from before its split. A disk with the child then returned, and the next `--accept-loss` recovered the child too, with exit status 0.
In one run the directory listed the child, and 48 of 98 later coupons timed out. No wrong answer was seen.

**Cause.** A plan does not check whether another shard's leader covers its range. `AbsenceBeforeSplit` stops it only while the child lists the survivor's replica.

**Fix.** None has been tried. The plan could refuse a shard whose range overlaps that of a leading shard with a lower ID.

**Test.** `TestKnownBugSecondAcceptedLossRecoversAChildThatTheFirstGaveUp`.
