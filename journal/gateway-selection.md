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

On separate machines, 48 servers and six gateways took 150,000 attempts/s for 60 s from four workers, in one run. Orders took 28 / 95 ms, and the three workers that reported had a p99 of 82 to 102.

| A gateway's stolen cores, of 8 | 0.8 | 1.9 | 2.5 | 2.6 | 4.0 | 4.5 |
|---|---|---|---|---|---|---|
| Its orders a second | 109,438 | 28,261 | 9,652 | 727 | 577 | 320 |
| Their p99, ms | 75 | 71 | 105 | 159 | 186 | 240 |

## What failed

- In that run the median gateway, with 727 orders a second, still made 3,800 writes a second to the servers, against the fastest's 6,500. We take those for the refreshes
  that a few stale reads caused. A slow gateway now gets only orders; that gain is not measured.
- With halving alone, a paused gateway of two still got 3% of an even split in the second after its first 100 ms. A silent gateway now has no share at once.
- Calls are no measure beside orders. A fresh read takes five times as long as an order, so the others' late fraction would hide a slow gateway.

## Tests that changed

`client/gateway_share_test.go` moved to `internal/serving/balancer/share_test.go`. Its model follows the interval, which is now 50 ms.
The TypeScript client's `latency.test.ts` became `balancer.test.ts`, which sends orders through the selection instead of filling in samples.

## Packets between clients and gateways

A worker of the whole sale sent about 4,200 messages a second, of which 1,000 had orders. Calls now gather for a twelfth of their latency, up to 5 ms, in the Go client and in `bench`,
and `bench` sends stale reads every 2 ms. At the latencies of 90 servers that leaves about 2,300 (calculated).

12,000 attempts/s for 10 s on four vCPUs with one server, where calls take 12 ms, so that only the stale reads gather longer. Two runs each, alternately:

| Build | Gateway, µs an attempt | Worker | TCP segments of all processes | Orders' p50, ms |
|---|---|---|---|---|
| Before | 85; 83 | 82; 79 | 83,608; 86,059 | 7.4; 6.9 |
| With longer gathering, and prefetches in the refreshes' loops | 77; 80 | 72; 75 | 85,111; 77,946 | 5.8; 7.3 |
| That, and a pause of 1 ms after each write of a gateway to a connection with 16 open calls | 79; 76 | 74; 71 | 68,210; 66,697 | 7.4; 8.4 |

The pause was not kept. It saved no CPU, also not for 30,000 unary orders a second (61 and 59 µs against 54 and 59), and added 1 to 3 ms.

## The rule at f0241de2

The Go and TypeScript clients and `jorvik bench` keep three gateways **active**, or one for every 512 open requests, and send each request to the less loaded of two.
The others are standbys. Each gets one request in 500 as a probe, and all together at most one in 64.

Each gateway also has a **share**, which is updated every 50 ms from the latency of orders, or of other calls in a client without orders.
A request is late above 1.5 times the median gateway's mean latency plus 10 ms, and an order is also late if it gets an error.

| A gateway's requests | Its share |
|---|---|
| Are late twice as often as the others', plus 2%, in two intervals | Halves in each such interval, down to 1/500, which still shows a recovery. |
| Are not | Grows by a tenth. |
| Are orders, and get no result within that limit | Is zero until one arrives. |
| Are orders, and get only errors, or nothing for 375 ms | Is zero for 7 s, or until 2% of the others' orders get errors. Orders that are already there wait for their answer. |

Below a share of 1/8, a gateway gets only the kind of request that is measured. A standby with twice the share of an active gateway replaces it, and every 10 s one with an equal share does. Clients choose among equals at random.
So a gateway that has lost CPU keeps at most the load that it can serve, and many clients settle without moving as a herd. A slow cluster changes no share.
