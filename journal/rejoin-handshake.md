# Rejoining with a disk that may be old

This is the design of release 71cff9e. recovery.md replaces it.

## Problem

S15 has six rules. Rules 1 to 3 had been simulated on a bare Raft group; rules 4 to 6, which concern
membership changes and splits, had only been reasoned. The rules also assume that a peer can drain the
connections of the asker's earlier process, while our network may delay or duplicate any message.

## Telling a newer process from an older one

| Option | Verdict |
|---|---|
| A restart counter on disk | An old disk repeats it. |
| The wall clock | Safety would depend on a clock. |
| A random incarnation, where the last one heard wins | A delayed message of a dead process takes the session back. |
| A random incarnation that must echo the receiver's token, replaced at each switch | Chosen. A dead process cannot know a later token. It costs two round trips at first contact. |

Only the last was built.

## What the random tests found

`TestRandomFaults` runs three rounds of faults, splits and moves per seed, with at most one erased, old
or corrupt disk per round. The first version passed 30 seeds. More seeds, and scenarios, found these:

| Found by | Fault | Fix |
|---|---|---|
| 1 of 800 seeds | No leader, ever. A learner with an uncommitted promotion held the leader's unsynced entry, which the leader lost. That entry became the floor, and a learner cannot campaign. | Such a learner answers but does not set the floor. For that to be safe, a leader withholds entries from learners while a command is uncommitted. |
| 2 of 1,600 seeds | No leader. A leader committed its own removal, which its predecessor had proposed. Its followers could no longer look up its address, and so never timed it out. | A membership switch rechecks the leader. |
| A scenario | A waiting replica asked only the voters that had not answered, so it never learned that the dead one was demoted. | Ask every voter each time. |
| The cluster simulation, about 1 in 1,000 seeds | No leader after one erased disk: a dead voter had been demoted, and then one of the remaining two was lost. | The survivor changes the membership by itself. |

The last fix took three attempts, and I had wrongly filed the case under "inherent".

1. The survivor removed the lost voter and went on alone. With groups of two allowed in the random test,
   1 of 1,600 seeds **diverged**: a copy of the disk from the one-voter period was restored later, had
   nobody to ask, and led the shard beside the real group. Now the survivor promotes a learner if there
   is one, and a sole voter asks its learners. With no learner the risk remains, and is documented; the
   random test takes no disk copies while a group has fewer than three members.
2. In the same run 6 seeds had no leader. In the three that I read, a demotion had committed on the
   leader and the demoted voter, and then one disk was lost. Had it been a removal, that one disk would
   have lost acknowledged writes, since a removed replica deletes itself. The leader now withholds the
   command from the leaving voter until a majority of the remaining voters has it.
3. That blocked the log for good if a remaining voter was lost meanwhile, so a lost voter counts as
   having the command. Two of 5,600 further seeds still had no leader. I blamed a command inherited from
   an earlier leader and closed that gap, but the cause was that the leader counted its own copy before
   the fsync.

Reasoning about the first attempt also showed a gap in rule 5: an old disk whose former peers have all
been erased since would finish its handshake with no answer at all. It now needs answers from a majority
of the identities that it knows, a newer membership, or `declare-lost`.

## Can the tests fail?

Each defect was put into a scratch copy, before the two-voter work. "Seeds" counts failures in 100.

| Defect | Scenario tests | Seeds |
|---|---|---|
| No handshake | caught | panic in Raft |
| No higher term for a missing match entry (rule 1) | caught | panic in Raft |
| Votes below the floor (rule 2) | caught | 5 |
| The floor is never lowered (rule 3) | caught | 0 |
| Newer memberships are ignored (rule 4) | caught | 0 |
| A new identity is not "lost" (rule 5) | caught | 45 |
| A new replica never asks (rule 6) | caught | 0 |
| A split's child never asks (rule 6) | missed, until its test was rewritten | 0 |
| An earlier process's messages are accepted | caught | 0 |
| A vote request leaves before the term is durable | caught | 0 |
| An acknowledgement leaves before the fsync | caught | 0 |
| The log is truncated beyond the checkpoint | missed | 64 |
| `Confirm` without a quorum round | caught | 1 |
| A learner sets the floor | caught | 0 |
| A removed leader is not forgotten | missed, until its test was rewritten | 0 |

Most defects need a scenario: 100 random seeds caught 6 of 15. One reason for a false pass was the
simulator itself, whose disk stall at first did not reach the Raft log's loop.
