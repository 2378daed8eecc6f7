# One shopper's truncated emoji failed an HTTP batch, and no message named the order

**Found by** an independent test of the HTTP interface.

**Symptom.** An unpaired surrogate in one order's metadata gave 400 with a column number, or with "unexpected EOF". So did a fractional amount, and metadata of another type.

**Cause.** protojson decodes the whole request, and reports no path.

**Fix.** After a failure, the gateway decodes the elements of the request's lists one by one, and starts the message with the first invalid path, such as `orders[31].metadata`. That covers items, accounts and lines too.

**Not changed.** The whole call is still refused, as for an absent `amount`, and places nothing. The caller removes the named order and repeats it.

**Cost.** None for a valid request.

**Test.** `TestInvalidElementOfAListIsNamed`.
