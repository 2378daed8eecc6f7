# Slow loads made holds expire late

## Problem

In a whole sale on 90 servers the median expiry was 66 ms late, the p99 4 s and the last 17 s. The limit is 2 s. A shard expired about 1,000 holds a second, far below its rate limit.
A low median with such a tail suggests that some holds were queued after their deadlines.

A load has 5 s, and read its pages one after the other. Each takes a timestamp and a scan, and covers about 9,000 buffered records, whatever its filter selects.
On three servers at 20,000 attempts/s with a round trip of 10 ms, loads had 17 to 35 pages and took 1 to 10 s (on a starved machine).
The lead grows with the last load's duration, but that is too late for the first loads of a sale, which follow nearly empty ones.

## Options

The test is `TestLoadOfManyPagesDelaysNoExpiryOnASlowNetwork`: a simulated round trip of 30 ms, 5% abandoned attempts, and about 75 pages for 5 s of deadlines.

| Option | The first full loads | The longest delay |
|---|---|---|
| Before | 5.9 to 7.7 s | 22.3 s |
| Load at the snapshot that the last pass over new orders has resolved, so that no page waits for a lock | 4.8 to 7.0 s | 14.5 s |
| **A pass gains a parallel part every 250 ms, up to 8** | 1.7 to 2.0 s | 0.4 s |
| Always 8 parts | Not built. Where round trips are short, a load would take all of its server's cores at once. | |

We first blamed the locks of abandoned attempts, which the second row shows to be a small part. That change is dropped: its older snapshot could also fall behind garbage collection.

The sale has not run on 90 servers again, and recorded no durations of loads. So this cause fits its figures, but is not shown to be the only one.

## Tests that changed

The mock store of the expirer's tests now obeys the end of a scan.
