# After `declare-lost --accept-loss`, running gateways ignored the directory

**Found by** an independent check of the recovery commands.

**Symptom.** A gateway that had run before the recovery committed no order once the surviving server stopped, and stayed ready.

**Cause.** The loss took back the directory's version and the metadata group's epoch. The gateway asked for the changes after
its own higher version, and kept the members of its own higher epoch.

**Fix.** A version counts only within one term of the metadata group. In each new term a gateway fetches the whole
directory, and a server's partial cache accepts any version. A lower version is logged as a loss. The group's members are
taken from its leader, whatever their epoch.

**Rejected.** Fetching everything only after a lower version: the recovery's own changes can pass the gateway's version
before its next poll, and the routes in the gap would stay stale.

**Cost.** Each gateway fetches the whole directory after each metadata failover, in pages of 256 routes. It routes with its former copy meanwhile.

**Test.** `TestGatewayFollowsTheDirectoryAfterAnAcceptedLoss` in `internal/node`.
