# Admission under overload

Orders are refused only at the gateway, before their first prewrite. The question is how many to let in.

| Version | What happened |
|---|---|
| A window of what a worker finished in the last 60 ms | On separate machines, with a 3.5 ms round trip, the unloaded latency took half of the window. It became twice that latency plus 50 ms (0320a24). |
| A transaction leaves the window after 400 ms, so that a failed shard does not keep out other orders | At 450,000 orders/s on one machine, slow transactions left it too. Every 400 ms admitted another window, until 12 s timeouts and 27 GB of memory. |
| Orders wait outside while a shard that they need lags by 200 ms with more than 256 commands open (10c9bf6) | 1,200,000 offered: 429,000 a second committed, none unknown, 13 GB. |
| The same, under sustained overload on 6 machines | 386 orders were unknown. A lost command was never repeated while its shard was congested. It now is, once a command sent a second later has been answered. |
| The same, on 90 machines with 2,800,000 offered | Collapse. With 360 shards, no worker had 256 commands open on one. The backlog passed 3 s, the sweep rolled back live attempts, and their retries need no admission. |
| All open transactions, except those on a failed shard, count against 600 ms of the finish rate (9d82d8e) | Bounds the backlog for any number of shards. `TestSlowClusterGetsABoundedBacklog` checks the bound; [scale.md](scale.md) says what ran on separate machines. |

The mistake was the same both times: treating "old" as "stuck". Only the router knows whether a shard has
failed or is slow.

[flow-control.md](flow-control.md) replaces all of these.
