# No alert fired while every gateway was unready

**Found by** an independent test of the guards and the deployment (`unready_gateway_raises_no_alert`).

**Symptom.** The only gateway had another cluster's ID. No alert fired, and `status` blamed the metadata group.

**Cause.** No metric had a process's readiness, and the rules for orders need orders that reach a gateway.

**Fix.** `jorvik_ready` and `JorvikNoReadyGateway` ([design](../conditions.md)). `status` gives the gateway's own fault if it has one.

**Cost.** That alert also fires if Prometheus scrapes no gateway.

**Tests.** `TestMetricsHaveTheCodesOfReadinessAndWarnings`, `TestGatewayOfAnotherClusterDoesNotBlameTheMetadataGroup`, `TestEachAlertFiresWithinASale`.
