# Moves through a joint configuration

## The problem

A move promoted its learner and removed the former voter 50 to 100 ms later. In between a shard had four voters, two of them in one zone, and that zone's failure stopped it
([the bug](bugs/bug-zone-outage-during-move.md)).

## Options

To move C to D in one zone beside A and B, the pair {A, B} must stay a quorum throughout, and so must each of them with the third zone. Only the last option was built.

| Option | Verdict |
|---|---|
| Promote, then remove | Four voters: {A, B} is no quorum. |
| Demote, then promote | Two voters: either of the other zones stops the shard. |
| Add a voter in a fourth zone first | Most clusters have three. |
| Exchange them in one entry | Unsafe: {A, C} and {B, D} are disjoint quorums. The model finds a lost commit in seven steps (`replaces_in_one_entry`). |
| Hand C's Raft ID and vote to D | An old copy of C's disk would be a second voter with that ID, which every recovery rule excludes by never reusing one. |
| **Raft's joint configuration, for one pair** | Chosen. Its quorums are those of three voters, of which one is "C and D". |

The descriptor names the pair, and `Descriptor.HasQuorum` requires both majorities. Recovery's decisions did not change: they ask that function, or every voter.
Raft allows only one exit from a joint configuration, so the leader takes it by itself, without the metadata group, and even if D has failed meanwhile. That equals a failure of D just after the move.
Raft's automatic exit was not usable, because its entry cannot carry the descriptor.

## What the model found

A replacement among **two** voters never ends. Its exit is a removal that leaves two voters, so the leader sends the outgoing one nothing (S26), yet the joint quorum needs it.
Placement would never ask for one, but the leader now refuses it.

Five walks with replacements, of 1.1 to 2.0 million states each, and a breadth-first search of 5 million, found no violation. A sixth walk, with cold starts, ended at a state that one command
does not recover (R5). Its trace has no replacement: it starts from three voters and a learner, which no earlier walk did ([the bug](bugs/bug-accepted-loss-contradicts-a-forced-entry.md)).

## Changed tests

| Test | Change |
|---|---|
| `KnownBugZoneOutageDuringAMoveStopsItsShard` | Now `ZoneOutageDuringAMoveStopsNoShard`, for each zone and for the metadata group. With a promotion in place of the replacement it fails. |
| `replica`'s random faults, `test/sim`'s moves | They also replace voters, and `TestSeeds` requires a completed replacement. |

## Open

The metadata group passes through four plain voters when it grows from three to five.
