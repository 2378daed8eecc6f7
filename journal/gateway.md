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

## Unary gRPC and HTTP

CPU time of the whole gateway process at 30,000 orders/s, on 3 servers
(`jorvik bench --accounts 100000 --rate 30000 --duration 8s --interface NAME`). One run each, at a load
average of 75 from other work, so only the differences mean much.

| Interface | µs per order | Above the stream |
|---|---|---|
| Stream | 55 | |
| Unary gRPC | 85 | 30 |
| HTTP/JSON | 174 | 119 |

In the HTTP profile, 30% of the samples are `net/http` outside the handler, 18% the scheduler, 12%
protojson and about 11% the rest of the transcoder. A hand-written JSON path for one route could save
at most those last two, and would be a second definition of the API, so it was not built.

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
ones anyway. They are now served. A stream has no such boundary: with SIGTERM to one of two gateways at
20,000 orders/s, 213 orders were left without a result and were resent by the client, the slowest
answered after 52 ms.

## `--fault-abandon-rate`

It makes a share of placement attempts stop as a crashed gateway would, so that the settlement of
orphaned locks can be tested and measured without killing processes. It is off by default because each
abandoned attempt's caller gets UNAVAILABLE.
