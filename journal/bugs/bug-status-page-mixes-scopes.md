# The status page did not say whose figures it showed

**Found by** an independent check of the status page.

**Symptom.** "Committed per second 0" stood beside the cluster's tiles while another gateway took the orders.

**Cause.** The tiles had no scope.

**Fix.** Each says "cluster" or "this gateway". The rate says that it includes repeats, as its metric does.

**Cost.** None on the order's path.

**Test.** `TestStatusPageInBrowser`.
