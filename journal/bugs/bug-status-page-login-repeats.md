# After a revocation, the login dialog returned without end

**Found by** an independent check of the status page.

**Symptom.** It also erased what was being typed.

**Cause.** Each of the page's requests got a Basic challenge, and its timeout dismissed the dialog.

**Fix.** The page marks its requests, and the gateway gives those no challenge. At the first refusal the page stops, clears its
figures and reloads, which asks once.

**Cost.** None on the order's path.

**Test.** `TestStatusPageAsksOnceForAnotherToken` in `internal/gateway`, in Chromium.
