# A recovery retired damaged stores in favor of another damaged one

**Found by** an independent review of recovery, without a script.

**How it showed.** One store was known to be corrupt, and the other had a bad block that nothing had read. The second became the survivor, the first was
retired, and the snapshot then met the bad block. Repairing the retired store had no effect.

**Cause.** A survey reports a store as intact until a read fails.

**Fix.** If a plan removes a replica that its server still reports, the survivor reads its whole store before it writes the forced entry. A bad block
makes it damaged, so the shard has no survivor, retires nothing, and any repaired store brings it back. The read may outlast the
stop, or a command's next round may replace the stop, so its result counts for a minute.

The first version read the open store. In seed 31004038 the survivor's directory had been deleted, and its open files passed. It now opens the store anew.

**Cost.** Such a recovery takes one read of the store longer. A survivor of release 838b2c3 ignores the request.

**Test.** `TestSurvivorWithUnnoticedDamageRetiresNoStore`.
