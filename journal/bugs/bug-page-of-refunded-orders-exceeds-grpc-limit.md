# A page of refunded orders exceeded 3 MiB

**Found by** an independent check of the API.

**Symptom.** A page had 4.11 MiB, which a default gRPC client refuses.

**Cause.** The pager assumed that an element encodes to at most twice its stored size. Returned lines exceed that, and so do lines
with very short IDs. It also checked the limit only after it had added an element.

**Fix.** It measures each element's encoding, and ends the page before the element that would not fit.

**Cost.** One size computation for each element.

**Tests.** `TestPageOfOrdersWithShortLinesHasAtMost3MiB`.
