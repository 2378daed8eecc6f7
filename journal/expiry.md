# Holds that expire

## Problem

An unpaid order kept its stock forever, and a shop's own job had to scan every order. In the sale, 250,000 holds a second may fall due, and
a placement may get no further key, round trip or shard.

## Finding the due orders

None of the rejected options was built.

| Option | Result |
|---|---|
| An index by deadline | A fifth key per order, whose last range is a hot shard. |
| Scan by the blocks' expiry bounds at every tick | A block has only its highest deadline, and runs are in hash order. Each tick would read every pending hold: 15 million with a timeout of 60 s. |
| Queue every deadline in the leader's memory | 22 bytes a hold, so 3.3 GB for the sale with a timeout of 15 minutes (calculated), and a new leader must load them all first. |
| Feed the queue from `Apply`, and let replicas lower the cursor for a late commit | It needs no scan, but a second argument for fast commits and restores, beside the one that was model-checked. |
| **Queue only the next 5 to 10 s, from two snapshot scans** | Chosen. Memory does not depend on the timeout. The full read happens once per 5 s, and not at all while the nearest deadline is beyond the window. |

Every version of an order reports the same deadline to the store. Otherwise a scan by deadline would see the held version and miss the capture above it.

## Who runs it

Gateways may be absent, and would need a lease per range. Each server already has a coordinator, for lock resolution, and leadership already
divides the order table and fails over. It is only a division of work: two servers that expire one range both use conditions, and either's cursor is true.

The cursor is in the shard's replicated state. In a marker row it would have needed no new effect, but a split's child would have had none,
and would have read its whole history. The state also keeps the highest pending deadline, so a cluster without timeouts runs nothing.

## Against the model

The protocol model has an expiry read the order at its own `start_ts` and write with a conflict check. The code reads at a snapshot at or after
the deadline, and then uses the compare-and-put of capture and cancel, whose `start_ts` may be prefetched. The condition is evaluated on the latest version when
the lock is granted, and `commit_ts` is requested afterwards, so it is at least as strict. That step is reasoned and simulated; the model was not extended.

A late capture takes its locks, gets its `commit_ts`, rolls back and reads. Refusing it from the lookup and the gateway's clock would be cheaper, and
wrong twice: a lookup does not wait for another capture's lock, and that clock may be wrong.

## Rate

Without a limit, a million holds that fall due together would run at the cluster's capacity, and new orders would queue behind them. A limit on open transactions
alone cannot be right for both 3 and 90 servers. Each shard instead takes its share of the key space times 300,000 a second, which needs no coordination. I did not measure the unlimited form.

On 32 cores, with six servers and two gateways (`docs/performance.md` has the commands), three runs each:

| Load | Orders' p99, ms | Expiry's delay at p99, s |
|---|---|---|
| A million due at once, beside 150,000 orders/s (10 to 16 ms before) | 22, 26, 60 | 3.6, 3.6, 4.1 |
| 250,000 expiries/s beside 250,000 orders/s and a consumer | 55, 56, 63 | 0.8, 0.9, 1.2 |
| The following seconds, without orders | | 1.5, 1.7, 2.2 |

Beside the orders the delay grew by about 0.1 s a second. My reading is that six open batches, 3,000 holds a shard, limited the rate once a batch took over 70 ms. There are now
eight, and a finished batch starts the next at once. The gain is not measured.

## Checks

The simulation's seeds draw timeouts from 1 ms to 25 s, and aim captures and cancellations at the deadline. These weakenings are in `test/mutation`,
and ran on up to 150 seeds:

| Weakening | Seeds that failed |
|---|---|
| The oracle follows the leader's clock | 2 of 150 |
| The feed resolves before its last page | 21 of 51 |
| The feed resolves its newest snapshot | 4 of 150 |
| A capture has no deadline | 24 of 55 |
| An expiry precedes the deadline | 24 of 64 |
| An expiry has no condition | 18 of 77 |
| The cursor passes queued orders | 31 of 83 |

In the first run nothing expired at all: simulated gateways had never opened the cluster, so the servers waited for a restore that could still come.

## The steps at f0241de2

A placement writes no further key: the timeout is in the order's record. The leader of each order shard that has pending holds runs this, in `internal/orders/expiry`:

| Step | Does |
|---|---|
| Follow | Every 200 ms, reads the changed orders that fall due before a *horizon*, as the change feed does. It queues the held ones, also after an extension, and removes those that were captured or cancelled. |
| Load | Moves the horizon on: by 10 s at first, and by up to 5 minutes while the queue has room. It reads stored orders only if one may fall due in between. The store skips the blocks whose deadlines have all passed. |
| Expire | Reads each due order again, and commits a classic transaction on the condition that its record is unchanged. It drops a key that an extension has made early. A failure is retried after 500 ms, behind the first tries of other holds. |
| Record | Every 5 s, raises the shard's replicated *expiry cursor*, below which no order is held. A new leader, or a split's child, starts there. |

A scan that takes long divides its range, into up to 8 parallel parts. The scans are ordinary snapshot reads, so no order can commit behind a cursor. A shard's queue holds at most 32 MiB of keys, whatever the timeout,
and 8 MiB of retries. For deadlines beyond the next load, a server's shards share 64 MiB. A further scan finds the retries that did not fit.
Nothing runs in a shard without pending holds, or before a restore has finished.

A capture knows its `commit_ts` once it holds its locks. If that is too late, its gateway or a recovery rolls it back. The gateway then reads the order, because another capture may have committed in time.
A late capture of a restored hold also decrements a counter, whose gate the resumption closes. Until then the scans skip restored holds, and keep the cursor below them.
