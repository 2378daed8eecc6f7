# A GET ignored the fields in its body

**Found by** a review of the HTTP API.

**Symptom.** `GET /v1/orders` with a filter in its body answered as if it had no filter.

**Cause.** The gateway read every body, but a GET route decodes only the path and the query string.

**Fix.** A GET whose body has more than braces and white space gets 400.

**Cost.** A client that sent such a body must move its fields to the query string.

**Tests.** `TestGETWithFieldsInItsBodyIsRefused`.
