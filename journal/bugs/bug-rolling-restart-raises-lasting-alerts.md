# A rolling restart raised the alerts for lasting faults

**Found by** an independent test of the alerts. The change that keeps a rule's wait through a change of the metadata leader had caused it.

**Symptom.** Twelve restarts, 30 s apart, fired `JorvikShardsUnderReplicated` and `JorvikLastingCondition`.

**Cause.** `max_over_time` bridged the healthy intervals between the restarts too.

**Fix.** These two rules bridge only while the metadata group has no leader, and for 15 s after a change of it.

**Cost.** None.

**Test.** The rolling restart in `TestEachAlertFiresWithinASale`. Its lasting faults now have the series of the changing leader.
