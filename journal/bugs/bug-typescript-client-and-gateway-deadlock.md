# The TypeScript client and a gateway deadlocked

**Found by** an independent test of the clients and interfaces.

**Symptom.** With 2,000 reads of 200 items at once, no byte moved until the keepalive closed the connection after 15 s. Orders on that client ended unknown.

**Cause.** The gateway read at most 64 KiB while its write was blocked, and Node.js reads nothing while its own write is.

**Fix.** Rule 1 of [limits.md](../limits.md). The connection goes on reading into a backlog that gRPC does not see yet, and that the input pool is charged for. The reads take 1 s.

**Test.** `TestClientThatReadsOnlyAfterItsWriteIsServed` and `TestConnectionWhoseBacklogGetsNoMemoryIsClosed` in `grpcapi`.

**Cost.** A connection whose client does not read can hold 20 MiB more, until it is evicted.
