# `verify` filled in a missing `placed_at` for every gateway

**Found by** an independent review of the tests' history.

**Symptom.** A current gateway that omitted the field would have passed.

**Cause.** The allowance for 71cff9e gateways applied to every cluster, and only orders with a timeout had their date checked.

**Fix.** It applies only while the cluster's gateway version is 1, and every order's date is checked.

**Cost.** None on the order's path.

**Test.** `TestCheckRejectsACurrentGatewayThatOmitsDates` in `internal/history`.
