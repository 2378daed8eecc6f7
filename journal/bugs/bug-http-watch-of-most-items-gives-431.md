# An HTTP watch of the documented 10,000 items gave 431

**Found by** an independent check on real processes.

**Symptom.** `GET /v1/items:watch` failed above about 5,000 short IDs.

**Cause.** The IDs are in the query string, and a header was limited to 64 KiB.

**Fix.** Over HTTP/1.1 that query string may have 4 MiB, charged as it is read. HTTP/2 clients and balancers have lower limits of their own.

**Rejected.** The same limit for HTTP/2: header compression would let 1 KB on the wire hold 4 MiB. A POST form of the route worked, but is a new endpoint, and was removed.

**Cost.** The gateway serves HTTP/2 through `golang.org/x/net/http2`, because net/http has one header limit for both protocols.

**Tests.** `TestHTTPWatchOfTheMostItemsWorksAndIsReserved`.
