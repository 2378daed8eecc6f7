# The largest JSON read took twice the stated memory

**Found by** an independent test of the clients and interfaces.

**Symptom.** A read of 10,000 orders of 100 lines, each with a release and a refund, took 2 GiB. The manual allows 760 MiB beyond `--memory`.

**Cause.** The reply's 479 MiB of JSON were built in one growing buffer, beside the decoded orders.

**Fix.** Rule 2 of [limits.md](../limits.md). A response with 64 orders or more that is no page is encoded and written one order at a time. The peak is 628 MiB with `--memory 256MiB`.

**Test.** `TestResponseWithManyOrdersIsWrittenInPartsThatFormTheSameJSON` in `httpapi`.

**Cost.** Such a response has no `Content-Length`, and its list is its first field.
