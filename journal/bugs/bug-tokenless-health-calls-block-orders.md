# Callers without a token, or with the role `stock`, locked orders out of a ready gateway

**Found by** an independent check on real processes.

**Symptom.** 4,000 open health calls a second got 96 to 100 of 100 orders refused. With 256 MiB, 1,024 idle connections without a token, or 256 watches of the role `stock`, did the same to new clients. `/readyz` stayed 200.

**Cause.** All callers shared one pool and one set of limits, and health calls could take the whole pool, not only its reserve.

**Fix.** Resources follow the caller's class (`caller.go`).

- A connection is anonymous until a call on it has a valid token. It takes no slot of the listener and nothing of the pool. An `anonymous.Pool`
  [like the servers'](bug-unfinished-handshakes-exceed-server-memory.md) pays for it, and closes old connections instead of refusing new ones, so a health check gets through.
- A balancer mixes callers on one connection, which must not be closed. There, health checks, scrapes and calls without a token share a sixteenth of
  the pool. One health call on each connection is outside that share.
- A health call reserves no window, and its message is limited to 1 KiB.
- The roles `stock` and `read` leave a quarter of the connections, streams, calls and memory to the roles that can place orders.
- What gRPC reads while a write is blocked was charged only from 64 KiB on, and then by force. It is now reserved as it is read, and reading waits if that fails.

**Rejected.** A small fixed capacity for anonymous connections would close legitimate ones when thousands connect at the start of a sale. The capacity therefore includes most of what the pool has free, and shrinks as that is used.

**Cost.** One more token lookup for each call. The roles `stock` and `read` are refused from three quarters of each limit on. A flood from a caller's own address, as through a TCP balancer, can still close a new connection before its first call.

**Tests.** `TestHealthCallsCannotTakeTheMemoryOfOrders`, `TestIdleConnectionsWithoutATokenLockNobodyOut`, `TestStockRoleLeavesStreamsConnectionsAndCallsToOrders`, `TestReadersLeaveAQuarterOfThePool`.
