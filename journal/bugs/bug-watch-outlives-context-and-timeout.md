# A watch outlived its context and `Config.Timeout`

**Found by** an independent check of the clients.

**Symptom.** A cancelled watch continued for 9.5 s. With its only gateway paused, it ended after 20 s instead of 2 s.

**Cause.** gRPC returns its buffered responses before an error. The timeout started only once keepalive had closed the connection.

**Fix.** The context is checked after each response. A watch also ends once every gateway has failed its health checks for the
timeout.

**Cost.** None on the order's path.

**Test.** `TestWatchEndsWithItsContextDespiteBufferedResponses` and `TestWatchOfAPausedGatewayEndsAfterTheTimeout` in `client`.
