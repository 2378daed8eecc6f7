# Model check of the recovery code

## Problem

The design's own checker had a private copy of the rules, one group and one version. `test/recoverymodel` calls
`internal/recovery`, and adds a split, the metadata group, 71cff9e servers, delayed responses and slow surveys.

## Abstractions

- Raft and the duties of `internal/replica` are modelled, not called. So are the drivers `Run` and `Declaration`.
- There is no clock: a timeout may fire at any step. There are no pre-votes, leadership transfers or delayed heartbeats.
- The directory lists every server and no shard. Upgrades are checked without disk faults.
- A step that would exceed R1's one faulty disk is not taken, except with `withTwoFaults`.
- States are compared by a 64-bit hash. Reachability (R5, automatic recovery) is a fixed schedule, tried in every 23rd state.
- With `withColdStarts` any election may skip the terms of a cold start, and the witness rule applies. A group may then wait only beside an old copy that is still faulty.
  The wait must be reported, and a new directory for that server must end it with every commit. R5's operator names that server.
  Disputes between shards are not modelled. 500,000 states of each such case showed no other wait.
- A copy that has run is one step that restarts all servers. That case checks only that no other server takes its entries.

## Faults found in the code

| Fault | Fix |
|---|---|
| `declare-lost` trusted an obsolete membership whose lost voter it had not named. | It surveys the directory's servers then, as a server does. |
| An empty disk's metadata epoch hid the descriptor, and with it the next replica ID. | The epoch is merged last. |
| The metadata group ignored a learner that an earlier recovery had made a voter. | The servers of learners and pending members must answer. |
| Copying a truncated log undid a split. | The survivor's pending descriptor counts. If it is ambiguous, the log is not copied. |
| A parent took back the range of a child that had committed. | A held or listed child is a reported commit of the split. |
| A child skipped S15, because a new voter's empty log had set the parent's floor. | The split must also be newer than the membership under which the parent rejoined. |
| A child's forced entry, which is on one disk, ended its parent's wait. A snapshot then discarded the second copy of its rows (R5). | Only an entry of one of the child's leaders ends it. |
| With that fix, a child's new voter waited for a split that could never create it, and the parent for that child. | Only a local replica with the same ID can create an absent child. |
| With `--accept-loss`, a lost child's range had no shard. | The survivor creates the child again, or keeps the range. R5 now requires one shard for every key. |

## Errors of the model

- R5's condition accepted a server that the child had removed, and ignored a child that only a forced log had created.
- The schedule never removed a corrupt replica of a child, so its parent's leader waited forever. Placement removes it.
  Until then that leader demotes nobody.
- Exhaustive searches found no counterexample for several weakenings, which showed gaps: no server reported a disk fault,
  and no history added a member after the copy.
- A child's commit required the parent's split entry, even after an operator had accepted the loss of that entry and the parent had given up the range.
- The schedule never let a child's leader demote a dead voter, so the parent's leader waited forever for its own replica of the child.
- A declared disk became faulty only when the plan was confirmed. One command named the only intact voter while the other was lost, a second
  recovered the group from that voter, and the first then forced its plan. Its survey had shown two faulty disks, so they now count from the survey.
  The same 132 steps also violated R1 before the rules last changed.
- R5's condition took a parent that had yet to split for a complete member of the child, although that server's replica of the child was lost. Such a
  replica may have acknowledged entries, so the split gives it no store. If the child's other voter is gone too, the child has no store left. That was a [fault of the code](bugs/bug-lost-child-ignores-its-parents-rows.md), and R5 is strict again.

## Not checked

- An unjoined server's `--join` list, which is no guarantee (recovery-obsolete-membership.md).
- An accepted loss with more than one child, or with a child that only the directory lists. `internal/replica/accepted_loss_test.go` has those.

## Results

These are of an earlier version. [The long run of all 130 cases](long-recovery-model.md) is later.

`go test ./test/recoverymodel -v -timeout 0 -long -run RulesHold` takes about 3,900 CPU-seconds and 19 GiB. It ran in two processes, on seven cores of a busy 32-core
machine, for 14 minutes. The default form exhausts no case. `scenarios_test.go` has the bounds: 2 to 5 servers, terms
up to 4, and at most 5 entries, 3 changes, 3 disk faults and 3 recoveries. A search stops at 5 million states. Each random case has 10,000 walks with up to 22
entries, 12 changes and 8 recoveries; its count includes repeats. These cases have no violation:

| Case | States | Search |
|---|---|---|
| abandoned_command | 1,365,721 | exhaustive |
| command | 5,000,001 | complete to depth 14 |
| command_learner | 1,352,156 | exhaustive |
| command_old_disk | 701,017 | exhaustive |
| damaged_and_declared | 668,803 | exhaustive |
| damaged_and_empty | 536,632 | exhaustive |
| damaged_and_old | 1,878,216 | exhaustive |
| damaged_changes | 236,683 | exhaustive |
| damaged_partner | 180,759 | exhaustive |
| damaged_partner_metadata | 131,070 | exhaustive |
| damaged_store | 545,652 | exhaustive |
| damaged_store_metadata | 545,652 | exhaustive |
| damaged_with_learner | 58,886 | exhaustive |
| damaged_with_learner_metadata | 58,886 | exhaustive |
| decommission | 2,752,980 | exhaustive |
| decommission_metadata | 2,752,980 | exhaustive |
| delayed_append | 2,053,924 | exhaustive |
| delayed_response | 1,708,778 | exhaustive |
| delayed_response_and_stop | 3,564,892 | exhaustive |
| demotion | 3,662,444 | exhaustive |
| empty_disk | 432,969 | exhaustive |
| empty_disk_changes | 645,682 | exhaustive |
| first_epoch | 581,247 | exhaustive |
| five_voters | 402,702 | exhaustive |
| history | 868,660 | exhaustive |
| history_addition | 886,885 | exhaustive |
| history_addition_metadata | 885,121 | exhaustive |
| history_metadata | 853,320 | exhaustive |
| history_recovery | 286,718 | exhaustive |
| history_recovery_metadata | 286,074 | exhaustive |
| move | 2,743,001 | exhaustive |
| old_and_declared | 5,000,002 | complete to depth 10 |
| old_disk | 1,957,810 | exhaustive |
| old_disk_terms | 1,260,845 | exhaustive |
| one_of_two | 384,151 | exhaustive |
| promotion | 1,643,451 | exhaustive |
| repaired_store | 5,000,001 | complete to depth 12 |
| repaired_store_metadata | 5,000,000 | complete to depth 12 |
| slow_command | 5,000,002 | complete to depth 10 |
| split | 2,771,278 | exhaustive |
| split_damaged_and_old | 2,604,902 | exhaustive |
| split_empty_disk | 328,466 | exhaustive |
| split_old_disk | 1,859,733 | exhaustive |
| two_commands | 5,000,002 | complete to depth 13 |
| two_damaged_stores | 1,012,124 | exhaustive |
| two_empty_disks | 153,827 | exhaustive |
| two_old_disks | 5,000,000 | complete to depth 11 |
| two_voters | 785,475 | exhaustive |
| upgrade | 5,000,001 | complete to depth 16 |
| walks_3_servers | 1,676,218 | random walks |
| walks_3_servers_damage | 896,815 | random walks |
| walks_3_servers_damage_metadata | 902,652 | random walks |
| walks_3_servers_metadata | 1,647,316 | random walks |
| walks_3_servers_split | 1,852,457 | random walks |
| walks_3_servers_split_damage | 1,097,876 | random walks |
| walks_4_servers | 1,772,862 | random walks |
| walks_4_servers_damage | 1,008,231 | random walks |
| walks_4_servers_damage_metadata | 1,031,425 | random walks |
| walks_4_servers_metadata | 1,705,283 | random walks |
| walks_4_servers_split | 1,938,859 | random walks |
| walks_4_servers_upgrade | 1,634,351 | random walks |
| walks_4_voters | 2,029,958 | random walks |
| walks_5_voters | 2,273,131 | random walks |

## Weakened rules

Searching for all counterexamples takes minutes, so the test replays them, and checks that the same steps violate nothing under
the real rules. `-update` found 37. The other ten were written out, most after the design's counterexamples. A weakening filters the
package's inputs or results, so five of the design's have no counterpart of their own: pending voters set the floor, a demoted voter of four
gets the change, any log survives, a leaving or removed voter is kept, and only a damaged log's reported commit counts.

| Weakening | Scenario | Steps | Violates |
|---|---|---|---|
| accepts_any_stop | slow_command | 17 | R1 |
| accepts_loss_silently | old_and_declared | 7 | R4 |
| accepts_removed_sender | move | 13 | no panic |
| accepts_running_members | command | 10 | R1 |
| acts_as_operator | two_empty_disks | 10 | R1 |
| allows_lagging_voters | walks_5_voters | 12 | automatic |
| allows_one_voter | demotion | 10 | R2 |
| always_compares_learners | command_learner | 15 | R1 |
| asks_muted_voter | demotion | 12 | log matching |
| counts_absent_as_response | history | 19 | R1 |
| counts_forced_entry_of_child | walks_3_servers_split | 53 | R5 |
| counts_outdated_response | move | 15 | redundancy |
| creates_lost_replica | history | 20 | R1 |
| erases_without_waiting | decommission_metadata | 17 | R1 |
| excuses_before_rejoining | abandoned_command | 11 | R1 |
| forces_in_same_term | command | 6 | log matching |
| forces_one_voter | two_voters | 8 | R2 |
| forces_without_token | command | 16 | R1 |
| ignores_damaged_log | damaged_and_old | 12 | R1 |
| ignores_floor | old_disk | 10 | R1 |
| ignores_held_child | split_damaged_and_old | 20 | R1 |
| ignores_initial_commit | split_damaged_and_old | 18 | no panic |
| ignores_match_entry | old_disk | 6 | no panic |
| ignores_metadata_epoch | history_addition_metadata | 22 | R1 |
| ignores_missing_commit | two_old_disks | 15 | R4 |
| ignores_newer_membership | demotion | 2 | R5 |
| ignores_pending_changes | one_of_two | 12 | R1 |
| ignores_pending_voters | promotion | 12 | R1 |
| ignores_reported_term | old_disk | 6 | no panic |
| ignores_sequence | delayed_response_and_stop | 17 | R1 |
| never_announces_child | walks_3_servers_split | 93 | automatic |
| never_awaits_child | split | 9 | redundancy |
| never_compares_learners | walks_4_servers | 7 | R5 |
| never_copies_damaged_log | damaged_store | 4 | automatic |
| never_demotes | old_disk | 2 | target |
| never_excuses | command | 1 | automatic |
| never_lowers_floor | old_disk | 9 | automatic |
| never_mutes | demotion | 10 | R1 |
| never_recovers_automatically | two_voters | 2 | automatic |
| never_retires | damaged_partner | 16 | R1 |
| responds_while_stopped | command | 15 | R1 |
| sends_to_learners | promotion | 13 | R1 |
| skips_one_voter | old_disk | 9 | R1 |
| skips_rejoin_of_child | split_damaged_and_old | 16 | no panic |
| skips_rejoin_of_initial | first_epoch | 6 | no panic |
| surveys_only_members | history_recovery | 17 | R1 |
| votes_in_adopted_term | old_disk | 10 | log matching |
