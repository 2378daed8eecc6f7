# Timers that outlast the metadata leader

**Problem.** A new leader counted a node's silence, and a snapshot's age, from its own start. [The group's design](metadata-group.md) accepted that, because nothing
moved that leader. Placement by stolen CPU later did, about every 30 to 100 s on shared hosts. No leader then lasted for a rebuild's minute, or for the retention's 11.

**Rule.** The leader logs its timers every five heartbeats: the time that all leaders have led, each node's silence, and the collector's periods. A hold that lowers a
period is logged before its answer. A successor continues from those values, so a change loses at most 5 s, and always in the safe direction.

## Options

- **Wall-clock dates in the state** need no periodic entry. But a clock's jump, or a cluster that was stopped for a day, would declare every server dead and collect snapshots in use.
- **Every voter tracks the timers** in memory. A new voter has none, and placement replaces voters as often as it moves the leader.
- **A minimum tenure** makes the fault rarer, and leaves it for crashes.

A node may have returned after the last entry. So a new leader adds the inherited silence only after it has waited for the node for the liveness timeout.

The first version logged all periods with each change. The simulation has up to 1,320 periods and may allow only 2 KiB of uncommitted entries, so that proposal was
dropped, the leadership restarted, and it repeated for ever (seed 10331 of `TestRestoresMatchTheRecordedSale`). An entry now has only the last period.

**Cost.** One entry of about 100 bytes every 5 s, and 30 bytes more for each silent node.

**Still per leader:** the 600 s after which a lagging learner is replaced, and the 10 s of `RANGE_WITHOUT_SHARD`. Placement also still makes the moves.

**Changed test.** `TestSafePointRespectsRetentionAndHolds` cleared the periods at a failover, once in 300 steps. It now sets the clock back to its last replicated value, once
in 10 steps. Its assertions are the same.
