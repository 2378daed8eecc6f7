# Transport between processes

## Problem

Every order crosses the internal network about a dozen times, in batches. The transport must cost
little per message, report a dead peer at once so that elections start, and reconnect quickly.

## Design

Length-prefixed frames on TCP. Each peer has a bounded queue and a goroutine that writes all that is
queued at once. Snapshots have their own connection. Each frame has a CRC-32C, because TCP's checksum
is weak and a damaged Raft entry would be replicated. Frames come from a pool ([cost-of-a-round.md](cost-of-a-round.md)) and read buffers
start at 2 KiB, since the metadata leader has a connection from every node and most carry only heartbeats.

## Cost

`go test ./internal/transport -run '^$' -bench Echo -cpu 4 -count 3 -benchtime 0.5s`, on loopback, 32
vCPUs with other work on the machine. CPU time of both ends per one-way message, range of three runs:

| µs | Plaintext | TLS |
|---|---|---|
| 200 B, 1 in flight | 50-55 | 58-60 |
| 200 B, 64 in flight | 1.8-1.9 | 2.5-2.6 |
| 16 KiB, 64 in flight | 31-34 | 53-58 |

A lone message costs about 28 times as much as one in a batch. It wakes two goroutines and makes its own
system calls. Writing from the sender's goroutine would save one wake-up, but puts a system call on a
Raft loop; it was not tried.

## Reconnecting after a partition

TCP doubles its retransmission timeout, so a connection stays silent for about as long again as the
partition lasted. With `TCP_USER_TIMEOUT` at 3 s the connection fails instead, and is dialed again.

Measured with a throwaway test in a network namespace, with a message every 50 ms and the loopback
interface down for the partition. Time from its end to the first delivery, worst of three runs:

| Partition | Without the timeout | With it |
|---|---|---|
| 1.5 s | 1.6 s | 1.6 s |
| 3.5 s | 3.0 s | 0.8 s |
| 7 s | 6.3 s | 0.3 s |
| 14 s | 12.7 s | 0.3 s |

A shorter timeout would shorten the first row, but a broken connection starts elections, and a few lost
packets in a row should not.

## Other clusters

The first version closed a connection whose peer had another cluster ID. A node started on the wrong
data directory could then never be told why it was refused. The metadata channels now stay open, and
only the other channels' messages are dropped.
