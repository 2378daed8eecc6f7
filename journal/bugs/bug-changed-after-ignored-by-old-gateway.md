# A 71cff9e gateway listed every order as changed

**Found by** an independent check of upgrades.

**Symptom.** `export orders --changed-after-ts` exported all orders and exited with 0.

**Cause.** Protobuf drops an unknown field, and the client trusted the reply.

**Fix.** The same gateways omit `placed_at`. The client gives `FAILED_PRECONDITION` for any page of changes whose orders lack it.

**Cost.** None.

**Tests.** `TestCursorThatAnOldGatewayIgnoresFails`.
