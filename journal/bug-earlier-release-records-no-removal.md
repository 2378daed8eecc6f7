# A recovery with release 838b2c3 recorded no removal

**Found by** a reading of the [record of a planned removal](bug-declared-survivor-splits-a-group.md), and shown on simulated servers that clear that record.

**Symptom.** A recovery in which 838b2c3 took part removed an intact voter, which did not hear of that. A command declared the survivor lost while it ran, and
continued from the removed voter without `--accept-loss`. The shard had two histories.

**Cause.** That release neither asks for the record nor writes it, so its absence shows nothing.

**Fix.** The earlier recovery had a cause: another voter was missing or damaged, and it still is. So below cluster version 3, a declaration needs `--accept-loss` for a
group with a declared voter that may run and a second missing or damaged one. The message names the upgrade, and says to stop the declared servers first.

**Cost.** During an upgrade, `--accept-loss` is needed for two declared voters of four or five, and for a declared voter beside a damaged store, although nothing may be lost.
A declaration of one voter beside sound disks is unchanged.

**Still open.** The cause can vanish: the removed voter's log was unreadable for one process only, a declared voter has returned, or the recovery was an accepted loss of commits that a gateway knew.
The remaining disks are then the same as after a power loss in which the declared server stayed down, because a stop by 838b2c3 only syncs the log.
The declared server is silent in both cases, so any rule that refuses one refuses the other. `TestKnownBugRemovalByAnEarlierReleaseIsNotRecorded` shows the first form.

**Failed attempt.** A build required `--accept-loss` for every declared voter below version 3. It ended the open case, and failed `TestDeclarationOfOneVoterNeedsNoAcceptedLossDuringAnUpgrade` in every seed.
A dead server keeps the cluster below version 3, so the most common declaration would need that flag. It applies to all shards, where it also permits losses
that the command would have reported, and replaces intact replicas. It does not stop a declared server that runs either.

**Test.** `TestDeclarationAfterARemovalByAnEarlierReleaseNeedsAcceptedLoss` and `TestDeclarationOfTwoOfFiveVotersNeedsAcceptedLossDuringAnUpgrade` fail without the fix.
The model's cases `*_without_removal_records` check the rule with no record at all, and `TestUpgradeRuleReplacesTheRecordOfAPlannedRemoval` replays the counterexample.
