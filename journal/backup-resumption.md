# A base that survives its coordinator

## The problem

The finished ranges of a base were only in the metadata leader's memory. On 90 shared hosts that leader changed every 30 s, so a longer base never finished. The length of an outage restarted with
the leader too, so a dead destination could hold the safe point without bound.

## Options

| Option | Result |
|---|---|
| The objects in the replicated record | A base of 2 TB has 250,000 objects, and the record is saved every 3 s. Not built. |
| Servers keep finished tasks until the base is complete | A restart loses them, and the restart of a leader is the usual cause. Not built. |
| **The finished ranges in `progress/`, and the objects' names in the record** | Every 3 s, and less often as they add up. The names are random, so no copy's progress is adopted. Built, also for a long window of changes. |
| **A new task adopts a running one with the same range** | Built. Alone it fails whenever the shard's leader has moved, because the new task goes to another replica. |
| Divide a shard by its reported size | Built first, and removed. The test's base still had one range left after 30 changes of the leader in one run, and finished after 3 in another. The size is only a hint, and says nothing about the link. |
| **A task ends its range after 5 s of reading the store** | The rest becomes the next task, as after a split. The test's base then took 3 transfers, or 5 restarts, of the leader. |

Each part has its own unsorted object, from the write buffer. A restore starts a range at each such object, and every range reads all changes of its shard. So the later parts are marked `continues_shard`, and start none.

The adoption had a fault that only the simulation with copies showed, at seed 11: a task held one poll, so the deposed leader's poll replaced that of the new leader, which had no timeout on its own server. A task now answers all of them.

The record has for how long leaderships have tried to advance each job, and is saved at least every 4 s. A date would have ended the chain of a cluster that was stopped for a day.

**Cost.** A part ends with a short object, and scans the write buffer again. A failover can leave the objects of the unsaved parts until a prune. An outage adds one metadata entry every 4 s.
The buffered changes of a range are not divided, so they and one object must be written within a leadership, unless the task is adopted.
