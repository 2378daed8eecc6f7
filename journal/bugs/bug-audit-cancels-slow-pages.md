# `audit` failed on a slow link, whatever `--timeout` was

**Found by** an independent check of the operator's tools, on real processes.

**Symptom.** On a link where a page of 5,000 rows takes over 25 s, `audit --timeout 100s` failed with `DeadlineExceeded`. `backup` succeeded.

**Cause.** `gatewaypool.Pool.Retry` gives each attempt at most 25 s, and `audit` repeated the same page.

**Fix.** After a timeout, that partition's pages have a quarter of the rows, and at least 50.

**Failed attempt.** Doubling each attempt's timeout. The first two attempts used 75 s of the 100 s, and the check still failed.
Longer attempts would also delay the failover from a silent gateway.

**Cost.** A partition that has met a silent gateway is read in smaller pages.

**Test.** `TestAuditShrinksAPageThatTimesOut` in `internal/audit`.
