# Which gateway a request goes to

## Problem

On 90 servers the whole sale's p99 was 148 ms, and the median gateway's 77. Four of 16 gateway machines had lost 3 to 5 of their 8 cores to their hosts,
and each worker of `bench` used only the gateway on its own machine. The Go client had [shares](stolen-cpu.md#gateways), but they needed half a second to start
falling, it spread its orders over every gateway, and `bench` did not use them.

## Options

| Option | Why not, or why |
|---|---|
| Only the less loaded of two | It stops feeding a paused gateway within one latency. But a gateway that is twice as slow keeps a third of a share, and p99 needs less than 1%. |
| Everyone takes the gateways with the least latency | All clients would choose the same ones. |
| Probes by health check | They miss a gateway that is slow toward the servers. |
| One active gateway | The fewest packets, but nothing to compare it with. |
| **Three active gateways, shares, and real orders as probes** | Chosen. A standby replaces an active gateway only with twice its share, and ties are broken at random. |

The rule moved from `client` to `internal/serving/balancer`, and needs no goroutine: a request ends the interval.

## Results

A model with 16 clients and 16 gateways, of which four run half of the time in bursts of 30 ms (`TestGatewaysThatLoseHalfTheirCPUDoNotSetTheTail`):
p99 is 45 to 46 ms while all are healthy, 48 to 55 in the next 5 s, and 47 afterwards, when a slow gateway has 2% of an even split.

The whole sale at 4,000 attempts/s for 15 s, with three servers and four gateways on four vCPUs that other work overloaded. One gateway was stopped
half of the time in bursts of 30 ms. One run each, as p50 / p99 in ms. The second also has fewer processes, so not all of its gain is the rule's.

| Workers | Orders | Captures | Orders/s at the slow gateway |
|---|---|---|---|
| Four, each with one gateway | 89 / 823 | 144 / 831 | 954 |
| Two, each with all gateways | 47 / 116 | 80 / 172 | 145 |

## What failed

- With halving alone, a paused gateway of two still got 3% of an even split in the second after its first 100 ms. A silent gateway now has no share at once.
- Calls are no measure beside orders. A fresh read takes five times as long as an order, so the others' late fraction would hide a slow gateway.

## Tests that changed

`client/gateway_share_test.go` moved to `internal/serving/balancer/share_test.go`. Its model follows the interval, which is now 50 ms.
