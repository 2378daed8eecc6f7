# Scrubbing

## Problem

Four corrupt bytes on each of two followers passed `audit`, `backup`, `status` and `check-stop`, because only leaders answer reads.
Replacing the third disk then left the shard without an intact store.

## What happens to a damaged replica

| Option | Verdict |
|---|---|
| It becomes lost at once, as after a failed read | Rejected. `node verify --all` finds both followers in the same instant. The shard then needs a forced membership, which waits for every server, and whose survivor first reads up to 8 GiB. Three damaged replicas, or the only one of a single server, would stop a shard that still worked. |
| Each waits until it sees three healthy voters | Rejected: both see that together. |
| The metadata leader serializes repairs | Not built. It needs a new placement rule, and its view is seconds old. |
| **It becomes lost only as a learner, and asks its leader for a demotion** | Chosen. S26 already refuses a demotion that leaves fewer than two voters. No rule of recovery changes. |
| Copy only the damaged block from a peer | Not possible: replicas checkpoint and merge independently, so their files differ. |

Two cases were found by reading the first version. A leader with damage of its own that it had not found yet would demote a follower and
then fail in the snapshot, so it now reads its store first. Three damaged voters would pass the leadership round for ever, because a new leader had not
heard the reports yet, so it waits for one failure timeout.

A real read of a damaged block still makes the replica lost at once. So does a restart whose loading reads that block.

## Reading

`Store.Verify` first took a callback that could sleep. Background work must not wait, so it now returns after a given number of bytes, with a
cursor that also outlasts a restart. It no longer makes the next checkpoint fail.

A store is due 12 hours after its last pass began, and the rate reads all stores in 8 hours. So a server whose stores are all due at once, as after the
upgrade, finishes at an age of 20 hours and can pause for 3. In the steady state it can pause for 6.6 (calculated). A time for each store was chosen over one cursor for the server, which
would skip the child of a split.

Each step of 1 MiB reads the segment's footer again, which adds 6% (calculated). It also drops the segment from the page cache, so a pass evicts every cached block once.

## Not covered

- The Raft log is verified only at a start. Retired stores and the rows that a split keeps for a lost replica are not read.
- A process that never runs for a minute does not scrub.

## Tests that changed

| Test | Change, and why |
|---|---|
| `TestVerifyFindsDamageToAnyFile` | No longer expects the next `Commit` to fail, which would make the replica lost at once. |
| `TestVerifyEndsBesideCheckpointsAndMerges` | The checkpoints start after the third step, because a merge now ends a step's segment early. It also bounds the steps. |
| `TestSeeds` | Half of the seeds scrub every 2 or 20 s. The draw is the scenario's last, so the other settings of each seed are unchanged. |
