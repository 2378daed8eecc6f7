# Opening, pausing and closing a sale

## Problem

A running sale could not be stopped: reading the stock and subtracting it failed 454 times of 454 at 2,000 orders/s. The check must cost
an order no key, round trip or shard.

## Where the window is stored

Only the last option was built.

| Option | Verdict |
|---|---|
| A key beside the stock, which the order also locks | A further lock for each line. |
| That key, which the leader loads with the counter | Its lock and the counter's commit separately, so a new leader can see one without the other. Every load of a counter becomes two lookups. |
| The gateways cache the window | A pause is not in force when its call returns, unless it waits for every gateway, dead ones too. |
| **In the counter's header, with each change in its deltas** | One lock and one lookup. Reads at a snapshot, backups, splits and garbage collection need nothing new. A gated item's commits carry up to 19 more bytes, and others none. |

## Decisions

- **`Add` obeys the gate, and negative adjustments use `AddOrCreate`.** With a new kind for gated decrements, a gateway that has not yet heard of the
  upgrade would send the old kind, and sell a paused item.
- **A waiting change holds back only younger prewrites.** If it held back all, an older order that holds a second key could wait for it, while it waits
  for an order that waits for that key. The older ones are finite, so it still cannot starve.
- **A change joins the set of recent commits (S9).** A repeated prewrite would otherwise lock again, be rolled forward, and undo a later change.
- **The counter cache keeps gates in a map beside its lines.** A line has no room for one, and only items have them.
- **Times keep their nanoseconds,** so that an item shows what was set, and the year 9999 is valid.

## Showing stock

- **A stale read is cached per item, with one read in progress.** A refresh starts once the entry has used half of the caller's limit, so the callers of a
  popular item never wait, and an item costs at most two reads per limit and gateway. `TestReadsDoNotGrowWithTheNumberOfCallers` counts the same keys for 1 and 300 callers.
- **Watchers share one read every 100 ms,** and not that cache, because a response needs one snapshot for all its items. A watcher registers anew
  for each read, so there is no subscription to clean up.
- **A response lists every item,** and not only the changed ones. A page can then replace its state, and a reconnection needs no special case.

## Gates at f0241de2

An item's availability is the *gate* of its stock counter, and a block is a paused gate of a balance, so an order needs no further key for them. Only a placement's decrement,
which is 0 for a free order, obeys the gate, also in a check and before it would wait. The code is in `mvcc/gate.go` and `shard/push.go`.

- A change takes an exclusive lock on the counter, is classic (S16), and counts as the counter's last commit (S19). While it waits
  for the locks in place, younger prewrites treat it as a lock. Older ones pass it, which avoids a cycle of waits.
- The leader judges an order at the highest of its `start_ts`, that last commit and the commit floor. No `commit_ts` can be below that.
- `start_ts` may be 200 ms old, and any timestamp trails the clocks by the delay of their readings, up to 2 s. So before it rejects
  an order as too early, or accepts one whose `start_ts` is within 2.2 s of
  `closes_at`, the leader raises its commit floor to a timestamp that it requested after the prewrite arrived. That adds two round trips.
  A check before an order's first attempt has no `start_ts`, and takes them for any `closes_at`.
- While `opens_at` or `closes_at` lies between that timestamp and the leader's own clock, the leader requests further timestamps.
  Its clock thus only delays a decision, and is ignored if it is over 2 s ahead.
