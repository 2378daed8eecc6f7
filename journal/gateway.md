# The gateway's share of an order

## Problem

At 300,000 orders/s on 32 cores an order has about 100 µs of CPU in all. Decoding, validation,
building keys and encoding the result should take a small part of that, and a slow client must not
cost the other clients memory or time.

## Decoding a batch

`go test ./internal/gateway -run '^$' -bench OrderBatch -count 3 -cpu 2`, on a 32-core VM that ran
other work. One message has 1,000 one-line orders.

| Step | µs per order, three runs | Allocations per message |
|---|---|---|
| Standard protobuf decoder | 0.86 to 0.92 | 8,012 |
| vtprotobuf's generated decoder | 0.61 to 0.68 | 8,011 |
| Own decoder into slabs (chosen) | 0.37 to 0.43 | 5 |
| Validation, keys, records and mutations | 0.84 to 1.00 | 4 |

The own decoder gains only 0.25 µs an order over the generated one. It stays for two further reasons:
the collector traces 5 objects a message instead of 8,000 while the orders are in flight, and it
counts the orders before it allocates, so 16 MiB of empty orders cannot expand into gigabytes. A
fuzz test compares it with the standard decoder. It does not validate UTF-8: the standard decoder
would fail a whole message, and so the stream, for one bad identifier.

gRPC's default buffer pool has no tier between 32 KiB and 1 MiB and zeroes a buffer's whole capacity,
so the codec has its own pool with a tier per power of two. This came from reading the source; it was
not timed.

## Gathering results

A stream sent a response as soon as it had one result, and each response costs both ends a system call and two
wake-ups. After a response, a stream with 200 or more orders in progress now waits 0.5 µs for each, up to 1 ms.

`bench/run.sh --binary ./jorvik -- --rate 500000 --duration 10s`, alternately, on a 32-core VM. The rate was above what
that commit passes. In the bracketed runs the host withheld cores, and a fifth to a quarter of the orders were refused.

| Version | Gateways, µs an order | Generator | p50, ms | p99 |
|---|---|---|---|---|
| At once | (13.7), 12.5, 12.4 | (5.4), 4.9, 4.8 | (96), 65, 54 | (miss), 215, 179 |
| Gathered (chosen) | 11.3, 11.6, (15.7) | 4.1, 4.2, (6.1) | 39, 40, (119) | 235, 397, (miss) |

It saves about 1 µs in the gateways and 0.7 in the generator. The budgets are 9 and 4. In a profile before the change,
half of a gateway's time was the coordinator's loops, 12% receiving, decoding and building mutations, 14% encoding and
writing results, 10% the servers' sockets and 9% the scheduler. Not tried: decoding results into reused messages in the
generator, which the profile puts at 0.3 µs.

## Unary gRPC and HTTP

The targets are 180,000 unary calls and 90,000 HTTP requests a second on 32 cores that also hold the
servers and the load generator: at most 177 and 355 µs an order in all, and about 70% of that for a
p99 of 50 ms (calculated). The first versions cost 191 and 390 µs, and could not hold 100,000 and
60,000 a second.

All figures are from `bench/run.sh --binary ./jorvik -- --interface NAME --rate RATE --accounts 300000`,
6 to 15 s a run, on a 32-core VM at load averages of 30 to 700 from other work. CPU time is usable
there; latency is not.

### The load generator cost more than the gateway

| Sender | Generator, µs an order | Note |
|---|---|---|
| Unary through grpc-go (`--interface stub`) | 66, 67, 113 | Three overloaded runs. A tenth was the mutex of one shared context; with a context per sender, 63. |
| Unary as HTTP/2 frames (`unary`) | 11 to 18 | The same calls on the wire. |
| `http.Transport` and protojson | 196 | At 40,000/s, one run |
| A fixed pool of sockets | 90 to 105 | At 40,000/s, six runs; 63 at 90,000/s |
| The pool, with responses parsed in place | 54 | At 90,000/s, one run. Half is the kernel. |

None of this makes the store faster. It measures the store instead of the client library, and `stub`
stays to show what a Go caller of the plain stub gets on the same cores. The last step was found with
`GODEBUG=gctrace=1`: the generator collected every 0.8 s, for 65 to 83 ms, scanning 4,500 goroutines.

### A direct JSON path

An earlier version of this entry rejected it as a second definition of the API. It is now only a
shortcut: it accepts the plain form of an order, and hands everything else, every error included, to
protojson. Fuzz tests compare the two.

| `go test ./internal/gateway -run '^$' -bench OrderJSON` | protojson | Shortcut |
|---|---|---|
| Decode | 8.2 µs, 45 allocations | 0.9 µs, 3 |
| Encode | 3.9 µs, 23 allocations | 0.2 µs, 1 |

The bypass below ignored `Grpc-Timeout`, which the transcoder reads. A request with that header now takes the transcoder,
and a test sends eleven kinds of request along both paths. It found no other difference.

With the transcoder's routing and metadata also bypassed, alternately at 40,000/s with one generator:

| Gateway | µs an order | p99, ms |
|---|---|---|
| Transcoder | 181, 173, 178 | 118, 57, 144 |
| Direct path (chosen) | 139, 146, 160 | 68, 42, 39 |

At 90,000/s the gateway costs 85 to 95 µs: a quarter system calls, a fifth the scheduler, and about
18 µs the transaction. fasthttp was not tried: it has no HTTP/2, and would leave the first two.

### Stream workers

A unary call holds a goroutine for its whole transaction. With 64 workers a core most calls found none,
and 10% of the profile was stack growth. Alternately:

| Workers a core | Gateway, µs an order | p99, ms |
|---|---|---|
| 64, at 120,000/s | 68, 62, 66 | 477, 467, 188 |
| 512, at 120,000/s | 60, 64, 64 | 215, 122, 305 |
| 256, at 160,000/s | 57, 56, 56 | 598, 264, 459 |
| 512, at 160,000/s (chosen) | 57, 56, 55 | 191, 219, 216 |

The gain in CPU time is within the noise, because the collector scans and shrinks the idle workers'
stacks. 512 was chosen for its smaller stalls. After that the profile is flat: 53 µs an order against
18 on a stream, and the difference is grpc-go's.

### What remains: the collector

At 180,000/s a gateway allocates about 6 KB an order, most of it in grpc-go, and collects once a second.
Marking takes 20 to 50 ms, and nearly stops the calls, since each goroutine assists. One run each:

| Variant | Marking | p99 of the calm seconds, ms | Verdict |
|---|---|---|---|
| Default | 23 to 31 ms, each second | 60 to 106 | |
| `GODEBUG=gcshrinkstackoff=1` | 14 to 20 ms, each second | 41 to 56 | Not settable from inside the program. |
| 2 GiB of heap headroom, not 512 MiB | 33 to 64 ms, every 4.5 s | 24 to 39, and 87 to 197 with a collection | Not adopted: 1.5 GiB more for every gateway. |

All three also had a stall of about a second, early in the run and on both gateways at once. It starts
on a server: about 40 shard rounds took 0.13 to 0.5 s while no fsync exceeded 64 ms, and over 10,000 orders
then waited for the congested shards. Why those rounds were slow was not found. Streams at the same rate
showed 0.2 s.

## Backpressure

The obvious bound for a stream is a window on its unanswered orders. It was rejected on paper: orders
that wait for one leaderless shard would fill the window, and stall the stream's other orders. The
coordinator already bounds transactions, so a stream bounds only the results that its client has not
read, in bytes, as a share of one budget for all streams.

Create calls wait for a budget of 60,000 rows. An import keeps 160,000 rows in flight and a
coordinator queue holds 65,536, so without the budget a call could be refused halfway, and its repeat
would report its own rows as existing.

## Stored bytes

An order record holds its contents, so it needs no fingerprint, and no commit timestamp until a capture
or a cancellation rewrites it. A rejection stores a 64-bit fingerprint. Both ignore the order of the
lines, because a caller that rebuilds a cart from a map for a retry means the same order.

## Draining

The first version refused unary calls with UNAVAILABLE from the moment of SIGTERM. That reports "unknown"
for calls that were already on the wire and could be served; GOAWAY and the closed listener stop new
ones anyway. They are now served.

A stream has no such boundary: with SIGTERM to one of two gateways at 20,000 orders/s, 213 orders were
left without a result. The gateway now sends a `draining` notice and serves the stream for 2 s more, in
which the client closes its side. `http.Server.Shutdown` has the same race, because it closes a
connection between two requests: a rolling restart of three gateways and three servers at 2,000
orders/s an interface left 35 HTTP orders unknown, and none on streams or unary calls. HTTP connections
now get the same 2 s, and responses with `Connection: close`.

## Restores

The first version only asked operators to keep traffic away. But a retried order whose record has not
been restored yet would commit twice, and an interrupted restore looked like a complete cluster.

| Option | Verdict |
|---|---|
| Gateways poll a marker, and `restore` waits for them | A paused or new gateway misses it. |
| A flag in the metadata group | Sound, but it needs a new command and directory field there. |
| One key, decided as an order ID is: a restore inserts it, the first write fences it (chosen) | No race and no new protocol. A gateway caches "open" for good. |

The chosen key would make a starting gateway depend on one shard, so "open" is repeated in three other
tables. The fences also hold the oldest readable snapshot: restored counters exist only from the
backup's timestamp on, so an older snapshot showed orders without their stock.

## `--fault-abandon-rate`

It makes a share of placement attempts stop as a crashed gateway would, so that the settlement of
orphaned locks can be tested and measured without killing processes. It is off by default because each
abandoned attempt's caller gets UNAVAILABLE.

Fast commit added steps, and the injector first missed the most important one. It reported its error before the attempt could answer, so it
never left an answered order without its primary's commit. Half of the attempts that stop there now answer first. Half of those that stop at
their prewrites take a batch ID of their own, for which a recovery is usually the first to ask. On a server the flag stops that share of recoveries
after a random part of their checks.

## The package's split

`gateway` had 4,900 lines in one package, and one connection type with the fields of both protocols. Now `budget` knows no
protocol, `grpcapi` and `httpapi` each wrap its connection with their own charges, `admission` has the checks that both
make, and `gateway` keeps the services. A call finds its connection through `ConnContext` or the `AuthInfo` of its peer,
and no longer inside `LocalAddr`. The overdraft is now the *oversized grant*, an account a `ConnectionBudget`, and a payer an `Owner`.

A review advised fixed limits (connections × streams × window) in place of the accounting. That was not done. At 4 GiB the
documented 65,536 calls with a window of 128 KiB are 8 GiB (a calculation), and one request may have 16 MiB. Fixed limits within
the budget would be far below the documented ones, and would not evict a stalled client. So `grpcapi` still reads below `RecvMsg`.

HTTP/2 came from a deprecated hook of x/net, which by its source panics with Go 1.27 (not run). One `http.Server` cannot replace it,
because HTTP/1 needs headers of 4 MiB for `WatchItems`, and HTTP/2 must refuse more than 64 KiB. `process.ServeHTTP` now makes the
TLS handshake, and passes the connection to one of two servers.

Tests moved with their code. Those that read the pool's fields now use `Pool.GetUsage`, and names with "Overdraft" have
"OversizedGrant". `waitUntilOnlyConnectionsAreReserved` compares the pool with the listeners' counts instead of each connection.
