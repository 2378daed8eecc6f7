# An order queued twice for a contended item

**Found by** a review of the fixes for [sold-out items](bug-orphaned-locks-refuse-sold-out-item.md), which had caused it.

**Symptom.** An order for a locked last unit was refused after 5.1 s, or 6.1 s if other orders for the item were being rejected.
The documented limits are 1 s at a full window and 3 s for a contended key.

**Cause.** The queue at an item's window lasts 2 or 3 s, and the wait at its shard then began with a new 3 s. An order that went from that queue to a
shard's full window had the limit of imports, 6 s. So had the backlog of a failover, already in 838b2c3.

**Fix.** The time in an item's queue beyond 1 s counts against the order's first wait for a key. At a shard's full window, an order is refused 4 s after
its arrival if it has queued for an item, and 3 s after if it has queued for a failover. As before, a cart that gets one key and yields at another begins a new wait.

**Cost.** Orders that would have been answered in the time removed are refused. Simulated sales of one item, with six seeds of 40,000 orders each, are unchanged up to a
longest one-way delay of 40 ms. At 50 ms, where every seed had refusals, their sum rose from 14,353 to 19,108. Sales of carts refuse 0% to 1% more.

**Tests.** `TestQueueOfAContendedItemCountsAgainstTheWaitForIt` in `test/sim`, and `TestBacklogQueuesNoLongerThanTheLimitsOfItsWindows` in `internal/flow`.
