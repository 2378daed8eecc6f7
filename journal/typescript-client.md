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
