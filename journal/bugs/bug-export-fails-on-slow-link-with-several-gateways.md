# Over a slow link the clients cancelled replies that were arriving

**Found by** an independent test of the clients.

**Symptom.** At 15 Mbit/s, an export from three gateways failed after 30 s and twice its size in traffic. From one gateway it took 15 s.

**Cause.** Only a whole reply showed that a gateway runs. The answer to a health check waited behind the pages, so each gateway in turn seemed silent.

**Fix.** Arriving parts of a reply count. The Go client follows the HTTP/2 frames of its connection, and counts DATA of 1 KiB or more, so a proxy's pings, window updates and error pages do not count.
Node.js does not expose the frames, so the TypeScript client requires that the socket has read 1 KiB more than it has written during the check.

Uploads had the same fault: the check waits behind a large request, in a socket buffer whose progress no portable interface shows. So a request of 16 KiB or more leaves only one silent gateway.

**Rejected.** Counting a reply's header would keep a call on a gateway that is paused within the reply. A second connection for health checks would not show a failure of the first.

**Cost.** A large request that meets two paused gateways waits up to 15 s for the second one's keepalive. The TypeScript client extends grpc-js's `ChannelCredentials`, whose connector that library marks as experimental.

**Tests.** `TestReplyThatIsArrivingIsNotCancelled`, `TestLargeRequestArrivesOverASlowLink`, and `slow-link.test.ts`, which covers only replies.
