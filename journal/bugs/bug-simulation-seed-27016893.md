# The simulated operator ignored a shard that asked for `declare-lost`

**Found by** an independent run of 6,000 new simulation seeds: 27016893 on 838b2c3.

**Symptom.** A shard with two running voters had no leader a minute after the faults.

**Cause.** One voter restarted, and the leader's response set its floor to entry 37. The leader was lost for good 360 ms after the restart, while the third
voter had only 27 entries. The restarted disk might be an old copy that had acknowledged the other ten, so it must not vote (S15). The shard
named the server and the command. This is the documented wait of a restart that overlaps the loss of a voter.

The simulated operator acts on that wait, but recognized a voter below its floor only once the shard had been without a leader for a second,
and looks only while faults are injected. They ended 600 ms after the loss.

**Fix.** The operator also counts a voter that reports an unfinished rejoin. The servers wait as before.

**Rejected.** A floor at the leader's record of that voter instead of its last entry. It would spare this case only: a loss just before the response,
or of a voter that no longer leads, waits alike. It would also make a vote's safety depend on one process's memory.

**Test.** `TestLeaderLossWhileRestartedVoterIsBelowItsFloor` in `test/sim`, which fails as the seed did without the fix.
