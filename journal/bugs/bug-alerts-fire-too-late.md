# Alerts fired after the sale, or never

**Found by** an independent check of the monitoring.

**Symptom.** They were still pending 66 s into a total outage. Five needed ten minutes or more, `JorvikGarbageCollectionStalled`
could not fire before the first collection, and the example scraped names that the manual's certificates lack.

**Cause.** The groups inherited the evaluation interval, one minute by default. That is the likely cause of the first symptom,
which was seen on 71cff9e and was not reproduced.

**Fix.** Each group has an interval of 5 s, and every lasting fault fires within ten minutes. Without a safe point the oldest
server's start counts. The example uses the manual's names.

**Cost.** None on the order's path.

**Test.** `TestEachAlertFiresWithinASale` has a case for every alert, and `TestRuleGroupsHaveTheirOwnInterval`.
