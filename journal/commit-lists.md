# Fewer commands for an order

## Commit lists

An order sent three commits for its secondaries, each with a request slot, a reply and a visit to the attempt's memory, which had
left the cache by then. Nobody waits for those replies. The router now encodes them while the attempt is in the cache, and sends all
commits for a shard as one request, each with its own `commit_ts`.

In one profile of each build, on a shared machine, the gateway's loops fell from 5.7 to 4.9 µs an order, and all processes by about
1.2 µs. That is less than the difference between equal runs, so the profile is the only evidence.

## Where the rest goes

`bench/run.sh --output out --profile 10 -- --workload zipf --rate 300000 --duration 15s`, on 32 vCPUs that other work kept busy, so
that batches were large. The servers took 33 µs an order, the gateways 12 and the generator 4. Shares of the servers' samples:

| Stage | Share |
|---|---|
| Leader: decode, evaluate, reply | 26% |
| Apply on three replicas, with decompression | 19% |
| Checkpoints | 18% |
| Page faults of the heap, while it still grows | 7% |
| Sockets | 8% |
| Raft and its log | 7% |
| Lookups | 5% |
| Go scheduler and collection | 6% |

Apart from system calls (18%) and prefetch stalls (7%), no function has more than 3%.

## Not built

Folding the hold into the balance's lock would save one of four keys in the first three stages, and a denser log encoding part of
the 870 log bytes. Both were judged by calculation only: each is worth 3 µs or less, and each changes the stored format.
