# Captures through the Go client

## Problem

Captures already shared messages, but cost the client 24 µs each, and 100,000 a second collapsed. Each call had a goroutine and a timer. And a message that took over 1 s, or an order
that it refused, turned into single calls, which cost both ends far more and so prolonged the overload.

## Options

| Option | Result |
|---|---|
| A stream with a result for each capture, as for orders | Not built. It is the only form in which no capture waits for another's shard, but it needs a new call with its own memory accounting and draining. |
| **`CaptureOrderAsync` and `CancelOrderAsync`, on the same batch calls** | Chosen. A goroutine starts only for a call that its message does not settle. Synchronous calls lose their timer too: the message has the deadline. |
| Never send alone | Rejected. Single calls are what isolates an unavailable shard after 1 s. |
| **Send alone only while at most 16,384 calls are pending** | Chosen. Above that, calls wait for their message, and repeat in another. An unavailable shard then delays its whole messages until the gateway gives up its orders. |

## Measurements

`bench/generatorcost -interface client -rate 100000 -duration 4s`, with `capture_fraction` 1 and 0, alternately, on six busy vCPUs. The gateway is a stand-in, and the difference includes the generator's checks.

| Build | µs a capture | The run ended after |
|---|---|---|
| Before | 15; 17 | 6.0; 9.5 s |
| Asynchronous calls, and the limit on single ones | 5.9; 3.1 | 4.0; 4.1 s |

The two changes were not measured apart. `TestManyCapturesKeepSharingMessagesThatAreSlowOrRefused` covers the second: of 40,000 calls, fewer than 100 are sent alone.
