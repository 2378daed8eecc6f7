# A move removed a working voter and kept a faulty one

**Found by** a comparison of the documents with the code.

**Symptom.** With four voters, of which one had a disk fault or was shutting down, the leader removed a working one. That left two
working copies where there had been three.

**Cause.** The leader required only a working majority after the removal, and placement ignored disk faults when it chose the voter.

**Fix.** The leader refuses to remove a working voter while another has a disk fault or is shutting down. Placement removes a voter with
a disk fault first, after those that are dead, decommissioning or down.

**Cost.** A decommission keeps its voter, as a fourth, until the other voter's disk works or that server is decommissioned too.

**Tests.** `TestChangesDoNotRelyOnAnUnusableNode` in `internal/replica`, and `TestMoveRemovesTheVoterWithADiskFault` in `internal/meta/placement`.
