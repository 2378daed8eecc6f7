# A login with a `stock` token left raw JSON for good

**Found by** an independent check of the status page.

**Symptom.** Reloading showed the same 403.

**Cause.** A browser asks again only after a 401.

**Fix.** A page load whose Basic credentials have too low a role gets a challenge. Other callers still get 403.

**Cost.** None on the order's path.

**Test.** `TestStatusPageAsksOnceForAnotherToken`.
