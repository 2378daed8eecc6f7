# A lost log end on every server could not be recovered

**Found by** an independent check of the fix for [lost log ends](bug-two-lost-log-ends-lose-orders.md), which caused it.

**Symptom.** With the last frame zeroed on all three servers, every replica was lost, and neither `--accept-loss` nor
`ACCEPT_LOSS` helped. 838b2c3 served every order. A cluster's only server also started, and lost everything, if its newest segment
was empty. Damage in the middle of all three logs, above their checkpoints, had the same effect, in 838b2c3 too.

**Cause.** A start discarded the entries of each group that damage may have changed, before any peer had shown that it has them. The
replica then closed its intact store, and took part in no recovery. A seal without its successor did not count as a lost end.

**Fix.**

- The replay keeps the entries before a lost end, and marks the group. The mark is in every later summary.
- Entries that a gap separates from the rest become *fragments*, which pin their segments. A replica whose checkpoint does not cover the
  damage reverts to the fragment that continues the checkpoint, or to the checkpoint alone. The entries after the gap become a fragment.
- Such an *incomplete* replica reports itself as lost, so every safety rule, and release 838b2c3, treats it as before. A second field
  describes its store and log. Only a plan that needs `--accept-loss` compares those, and it takes the newest of all logs.
- The survivor can copy another replica's fragment, as it copies a retained log. Without that, damage at a different entry of each log lost 24 of 92
  sampled orders on real processes, although each was intact on two disks. It copies from one source only.
- A store whose registration was in the lost end, such as a split's child, is registered again as incomplete. The server used to refuse to start.
- The survivor clears the mark in the write of the forced entry.
- That seal is a lost end, so the only server refuses to start.

**Rejected.** Undoing the detection: two such disks then lose confirmed orders silently. A new condition in the survey: release 838b2c3
would take it for a replica that is loading, and wait for it.

**Damaged stores on all servers** have no such mistake. A store deletes unlisted files only after its manifest and every listed file have opened, and a
corrupt one is retired, not deleted (`TestCorruptBlocksOnEveryServerDeleteNothing`).

**Cost.** None on the order's path. Record kinds 11 and 12 of log format 3. An incomplete replica keeps its store open until it is removed, and fragments can keep
the log at twice its size budget. Beyond that they are dropped; the entries that continue the checkpoint never are.

**Tests.** `TestAcceptedLossContinuesAfterEveryLogHasLostItsEnd` on real processes, `internal/replica/damaged_log_end_test.go`,
`internal/raftlog/fragment_test.go` and `TestEmptyNewestSegmentIsALostEnd`. The model's `all_log_ends` cases violate the property "prefix" if no plan
compares the prefixes, and R1 if an incomplete replica counts as a repaired one. The model has no fragments: to a plan, one is a truncated log.
