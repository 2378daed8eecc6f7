# Suspicions that were not bugs

An independent reading of 838b2c3 listed these without a script. Those of its suspicions that proved true have a `bug-*.md` file.

| Suspicion | Check | Result |
|---|---|---|
| A 71cff9e follower that lags across a split ignores `kindSplitChild`, and never gets the child. | Three servers on real processes, two of them upgraded, with `--split-size 1MiB`. The third was paused while a split committed, killed, and started after 400,000 orders. Each of the others was then killed in turn. | It installed a snapshot of the child and voted after 9 s. All 3,269 recorded orders matched the store. |
| A shard's leader reuses the buffer that it has proposed. | The Raft library's `appendEntry` clones each entry, and has a note that it may stop doing so. | Safe at the pinned version. `TestProposeCopiesItsData` now guards an update. |
| The gateway reuses a response after `SendMsg`. | gRPC keeps a message only for a stats handler or tracing. | Neither is installed. |
| A backup has rejections from after its snapshot, whose reasons were never true in the copy. | Reasoning. Such a rejection is the source's final answer for that ID, and its reason was true there. It has no effect on any row. | The copy gives the same answer as the source. Without the row it could give another. |
