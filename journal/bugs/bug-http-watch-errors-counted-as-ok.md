# Every HTTP watch was counted as OK

**Found by** an independent test of the guards and the deployment (`http_watch_errors_counted_as_ok`).

**Symptom.** A denied watch had `code="OK", method="orders:watch"`.

**Cause.** The hand-written route passed its path as the method, and never set the code.

**Fix.** It passes the method's name, and sets the code of its error.

**Cost.** A query for the former label must use `WatchOrders` or `WatchItems`.

**Tests.** `TestHTTPWatchIsCountedUnderItsMethodAndCode`.
