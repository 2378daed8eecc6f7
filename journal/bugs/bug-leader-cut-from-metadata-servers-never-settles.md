# Nothing was relayed to a leader that had lost its links to the metadata servers

**Found by** an independent test of the commit protocol (`leader_cut_from_metadata_servers_never_settles`).

**Symptom.** Holds never expired, and `ResolveOrder` hung, while new orders committed.

**Cause.** A server's only candidates for a relay were two members of the metadata group, which had the same broken link.

**Fix.** Once the first relay has failed, it also tries the followers of a shard that the suspect leads, which must reach it.

**Cost.** The relay is in use about 5 s after the first request.

**Tests.** `TestFollowerRelaysToALeaderThatNoMetadataMemberReaches`.
