# A recovery chose a second voter that the survivor could not reach

**Found by** a reading of the code, and then shown in the simulator.

**Symptom.** A voter's disk was replaced, and its link to the survivor was broken. `declare-lost` put the new voter on that server although another worked, and the shard never elected a leader.

**Cause.** The command reaches both ends of such a link. `addSpare` knew of disk faults, but not of links.

**Fix.** A survey reports the peers from which a server gets no heartbeat. A broken link to the survivor counts like a disk fault, as in placement. The metadata group
now heeds both among its voters' servers, but still stays on them, because they stand in for its directory. It waits for the link if only one of them remains.

An independent check then showed that servers which share no group know nothing of their link, which passed for a working one. A server that shares a group with the survivor is now preferred.

**Open.** A survivor that shares no group with a usable server can still get such a spare. Stopping that spare and declaring it ends the wait. A probe of the link before the forced entry would close this, and was not tried.

**Rejected.** Zones and load. They keep no shard from committing, and placement corrects both once it has a leader.

**Cost.** Two more fields in a survey.

**Test.** `TestForcedMembershipAvoidsASpareThatTheSurvivorCannotReach`, `TestForcedMembershipPrefersASpareThatTheSurvivorHears` and
`TestKnownBugIsolatedSurvivorGetsASpareBehindABrokenLink` in `internal/replica`, and `TestSpareHasAWorkingDiskAndLinkUnlessTheMetadataGroupWouldLeaveItsServers` in `internal/recovery`.
