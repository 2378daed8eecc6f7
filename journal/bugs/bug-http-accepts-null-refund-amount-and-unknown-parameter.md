# HTTP accepted a null refund amount and ignored query parameters

**Found by** an independent check of the clients.

**Symptom.** A refund with `"amount": null` returned no money and spent its request ID. `GetOutcome` ignored unknown parameters,
and any route one that repeats its path.

**Cause.** The check of required numbers had no case for refunds. A generated route whose only field is in the path never calls
the query parser.

**Fix.** All three give 400. A refund of units alone may still omit `amount`, because released programs do that.

**Cost.** None on the order's path.

**Test.** `TestRefundAmountMayBeAbsentButNotNull`, and `TestNoRouteIgnoresAQueryParameter`, which visits every GET route of the
OpenAPI document.
