# A gateway waited for dead nodes that it listed under other names

**Found by** an independent check of the fixes to cluster identity and histories. It was a regression of the cluster selection.

**Symptom.** Two of three seeds were dead and rebuilt. A gateway that listed them by name did not start.

**Cause.** Silent seeds were compared with the nodes' addresses as strings.

**Fix.** If the strings do not suffice, the process dials the nodes, and compares the IP addresses and ports of both lookups.

**Rejected.** Counting any silent seed as one of the cluster's dead nodes. One dead node in a foreign cluster would then let a single foreign seed of three decide.

**Cost.** A process still waits if half of the seeds are silent, no server's `--join` has them, and they are forwarded ports or names that no longer
resolve. Its flags and answers then equal those of a process whose answering seed has joined another cluster, which must wait, so no fix exists. While it waits, it sends each node one message per attempt.

**Tests.** In `internal/node`: `TestOneRunningSeedIsEnoughUnderOtherNames`, and `TestKnownBugOneRunningSeedBesideSilentAliasesIsNotEnough` for the wait.
