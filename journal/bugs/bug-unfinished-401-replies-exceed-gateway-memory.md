# Unfinished HTTP responses took a gateway to four times its budget

**Found by** an independent check on real processes.

**Symptom.** Requests with 60 KB of headers, and a window of 0 or a body that never came, took a gateway with 256 MiB to 1.1 GiB, with almost nothing reserved. The peak is now 135 MiB.

**Cause.** A reservation ended with the handler. net/http holds the request after that, until it has written the buffered response and discarded the body.

**Fix.** An HTTP/1 request stays reserved until its connection is idle or closed, and an HTTP/2 handler flushes before it releases. Requests that were refused for lack
of memory get 3 s for their response, and are reset once they hold a quarter of the pool's size. An [anonymous connection](bug-tokenless-health-calls-block-orders.md) pays for every byte that it has sent.

**First attempt.** That alone passed the original case, but 300 connections that each sent 240 requests with compressed cookies of 56 KB at once
still reached 627 MiB: the server parsed whole TLS records before the handlers could charge them, even after an eviction. `http2Input` now yields
before each frame of a connection that carries no orders, and stops at an eviction. 760 such connections without a token reach 134 MiB.

**Cost.** An HTTP/2 response has no `Content-Length`, and ends with a frame of its own. A reset in place of a 429 is an unknown outcome for its caller.

**Tests.** `TestHTTP1RequestIsReservedWhileItsBodyIsDiscarded`, `TestHTTP2RequestIsReservedUntilItsResponseIsWritten`.
