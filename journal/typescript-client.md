# The TypeScript client

## Problem

A Node.js shop had to write its own batching, retries and failover. Protobuf libraries also drop an unknown field, send an undefined or NaN amount
as 0, and may round a 64-bit cursor. One process should place 50,000 orders a second, which leaves its one thread 20 µs for each.

## Decisions

| Decision | Reason |
|---|---|
| `@grpc/grpc-js` and Protobuf-ES | Protobuf-ES has descriptors at run time, so one parser checks every request, including fields that are added later. Its 64-bit values are bigints. |
| The protobuf code is generated at each build, and not committed | A change of the protos then needs no Node.js, and cannot leave a stale copy. |
| An explicit `undefined` is refused for a number, and accepted for other types | `perShopperLimit: item.limt` would remove a limit, and `amount: undefined` would refund nothing. `couponCode: cart.coupon` is ordinary code. |
| An `amount` of 0 needs `isFree`, as over gRPC | `Number(null)` and `Number("")` are 0. |
| A request starts only on a connection that is ready | grpc-js does not say whether a failed call was sent, so every failure after the start counts as possibly sent. |
| No request starts before a health check has named the cluster | The Go client can also adopt the ID of a refusal, which takes a second path through calls and streams. |
| One set of pending requests, in the order of their deadlines | Timeouts, signals and `close` need no timer or listener for each order. |

The Go client's `DisableRetries` and `ListConcurrency` serve its tools, and are left out. A caller can list partitions itself.

## What failed

- grpc-js passes an IP address as the TLS server name. Node.js 24 warns of that, and on Node.js 26 the client never connected. It now sends the name
  `jorvik.invalid` for an IP address, and verifies the certificate against the configured host.
- Each order was first encoded when it was submitted, as in Go. In a profile, allocating its two typed arrays was 12% of the busy time, and garbage collection 9%.
  The client now keeps a checked copy of the request, and encodes a whole message at once. Three alternating runs at an offered 50,000 orders/s, against one server,
  at a load average of 130 to 300:

  | Encoding | CPU per order | Committed a second |
  |---|---|---|
  | Each order | 22.4, 26.2, 31.2 µs | 41,762, 32,170, 28,366 |
  | Each message (chosen) | 20.3, 22.8, 18.7 µs | 44,625, 40,117, 48,783 |

  The last two runs of the first row include 22 to 27% of resends after refusals, so the gain is nearer to that of the first pair, 10%.
- A refusal beyond `maxPendingOrders` created an `Error`. In an overloaded run its stack trace was 19% of the profile. All such refusals now share one error.
- Pending orders were in a `Set`, and those of a stream in a `Map`. Each minor garbage collection then promoted 11 MB, about 1 KB for every order since the last,
  although few were pending. The likely cause is that V8's discarded hash tables keep their entries. Clearing an ended order's fields recovered a part. `SequenceQueue`,
  an array, replaced both. Alternating runs of 8 s at 50,000 orders/s, on two cores, against a stub gateway that commits at once:

  | Container | CPU per order | Last minor collection | p99 |
  |---|---|---|---|
  | `Set` and `Map` | 19.7, 18.4, 19.7 µs | 24, 28, 49 ms | 457, 87, 240 ms |
  | Those, with cleared fields (another series, against 18.7, 18.2, 20.1 µs) | 18.2, 17.5, 14.5 µs | 29, 18, 13 ms | 88, 100, 151 ms |
  | `SequenceQueue` (chosen) | 11.9, 20.8, 12.3 µs | 6, 42, 6 ms | 16, 416, 40 ms |

## Throughput

`bench/place-orders.ts` offers 50,000 orders/s for 20 s, over 1,000 items and 100,000 shoppers. The client, three servers and the gateway shared three cores of a
32-core AMD EPYC machine whose load average was 80 to 190. The CPU time includes the generator.

| Client | Committed a second | Median latency | Refused |
|---|---|---|---|
| `Set` and `Map`, an earlier build of the servers | 49,734, 43,583, 49,942 | 0.14, 3.4, 0.42 s | 0 |
| `SequenceQueue` | 44,310, 48,809, 46,495 | 2.4, 1.7, 0.29 s | 0 |
| `Set` and `Map`, alternating with the next row | 42,852, 49,844, 40,750 | 3.7, 1.2, 3.4 s | 18,280, 0, 74,101 |
| `SequenceQueue` | 48,470, 48,771, 46,964 | 1.7, 0.34, 0.64 s | 0 |

So the target is missed by 2 to 11% there, and is not measured on idle cores. Against the stub the client holds 50,000 a second, with a median of 3 to 28 ms.
Offered 100,000, it completes about 60,000, with a full backlog. The profile is flat: garbage collection, checking, encoding and decoding.

## Tests

Eight single faults were put into the compiled client: no failover on silence, no count of ambiguous sends, sending an ended order, ignoring a slow gateway, no cluster header,
a cursor with the client's own cluster, results matched to the wrong order, and a feed that resumes from its first cursor. The tests found seven. The last is
invisible in a small cluster, whose catch-up is quick and ends in the right state, so a test with a mock gateway now checks the resumed request.
