# A repeated `init` created empty shards under the existing cluster's ID

**Found by** an independent check of the paths that delete data.

**Symptom.** A cluster had grown from one server to three. After a power loss the first server started alone without
`store/`, and `init` ran again. It created five empty shards, and 40 of 40 committed orders resolved as "aborted".

**Cause.** The server [created its one-voter metadata group again](bug-first-server-revives-one-voter-metadata-group.md).
`init` took any server with a cluster ID for an interrupted run, skipped the check that every seed answers, and proposed a
layout to the empty group.

**Fix.** The group is no longer created again. An old copy of the disk from before the layout would still give the same
state, so `init` also proposes a layout only where one may be missing. It merely asks for the status if any server has
joined after the creation, or if the first group has one voter and a server of some `--join` is silent. A larger first group
needs no such rule: its voters ask each other before they vote (S15).

**Cost.** An interrupted `init` of one server completes only while every server in `--join` runs.

**Tests.** In `internal/node`: `TestFirstServerWithoutItsStoreCreatesNoReplica` and `TestInitializeProposesNoLayoutWhileASeedIsSilent`.
