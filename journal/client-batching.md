# Batching, retries and failover in the client

## Problem

One process must be able to place 600,000 orders a second, without a goroutine, timer or context per order.
The same client must add no delay to a single order, and must never call an order refused that may commit.

## Batching

Each gateway has one stream and one sender, which puts everything that is queued into one message. Orders
are encoded when they are submitted, so a retry is a copy. Results are matched and deadlines are checked per
message, by one ticker.

Draining the queue alone batches poorly, because the sender wakes as soon as the first order of a burst
arrives. So with 16 or more requests outstanding it sleeps 500 µs after each message.

`go test ./client -run '^$' -bench PlaceOrderAsync/600000 -benchtime 1500000x`, on a shared 32-core virtual
machine, three alternating runs. The CPU time includes two mock gateways in the same process.

| Sender | Orders per message | CPU per order |
|---|---|---|
| Drains the queue, never sleeps | 47 to 50 | 8.2 to 8.6 µs |
| Sleeps under load (chosen) | 250 to 259 | 6.4 to 6.5 µs |

In a profile, submitting, sending, reading and decoding on the client's side were 1.5 µs per order. The
client's share of socket writes, scheduling and garbage collection comes on top, and was not separated from
the mocks' share.

The first threshold was 32. At 50,000 orders/s against mocks that answer at once it was rarely reached: a
message held 5 orders, and an order cost 50 µs. A message's round trip thus costs about 260 µs of CPU on
this machine, far more than expected, so the threshold was halved. The effect of that alone was not measured.

## Detecting a gateway that stops responding

A timeout per order cannot do it: an order may rightly wait many seconds for a shard, and resending it only
adds load. Instead, a gateway with outstanding requests and no recent response gets a health check. Its
requests move only if that check also times out and another gateway is available.

One run each at 5,000 orders/s for 4 s on 3 servers and 2 gateways, on a machine busy with other work. In each
run all 20,000 orders committed, and exactly 20,000 units were sold.

| Signal to one gateway | Orders resent | Worst latency |
|---|---|---|
| SIGTERM | 52 | 57 ms |
| SIGKILL | 67 | 157 ms |
| SIGSTOP | 174 | 1,118 ms |

Only 174 orders waited for the paused gateway, of the 2,500 that an even split would have sent it in that
second, because each order goes to the less loaded of two gateways.

## Refused or unknown

Each order counts its sends that were not refused. It is refused only if that count is zero, so a refusal
after a lost send is unknown. `ALREADY_EXISTS` is the exception: it is permanent, and so also rules out the
earlier sends.

`Config.DisableRetries` is off by default. Retries hide refusals and lost replies, which is what a shop
needs and what a measurement of the gateway itself does not.

## Captures, cancellations and fresh reads

A payment service calls `CaptureOrder` once per order, and a unary call costs the gateway more than the capture does. The client
therefore joins concurrent calls into `BatchCaptureOrders`, `BatchCancelOrders` and `ReadSnapshot` messages, by the rule that orders
use: alone below 16 concurrent calls, gathered above. A batch is answered when its slowest order is, so a call whose batch has no answer
after 1 s is sent again alone; all three are idempotent. A shared read is sent after each of its calls began, so it stays fresh.

With 150,000 orders and as many fresh reads a second, both first took a second or more, on idle cores. Two causes were found.

- That timeout was 250 ms. Once it passed, the single calls doubled the gateways' cost (30 µs an order against 17), which prolonged the overload.
- 18,000 calls of the generator selected on one context. Every processor slept on that channel's lock, so the replies and the orders
  waited too. Without the shared context, the orders' p50 fell from 3,000 to 8 ms. Buffering the generator's latency records, which was
  tried first, had changed nothing by itself.
