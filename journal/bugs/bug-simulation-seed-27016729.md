# A recovery chose a survivor whose store was damaged too

**Found by** an independent run of 6,000 new simulation seeds: 27016729 on 838b2c3.

**Symptom.** A shard of two voters stayed down after the simulated operator had undone all damage to stores.

**Cause.** Both stores had a flipped bit, and only one server had noticed. The recovery kept the other and removed the first, whose repair
then had no effect. The survivor's log was deleted later, so its repair could not help either.

**Fix.** A survivor reads its whole store before it removes a replica that has files. With only that commit applied to 838b2c3, the seed passes.

**Test.** `TestSurvivorWithUnnoticedDamageRetiresNoStore` in `internal/replica`.
