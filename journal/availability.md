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
