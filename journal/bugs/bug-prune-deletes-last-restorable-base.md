# `prune` deletes the last restorable base, and a restore cannot avoid a damaged one

**Found by** reading the archive's code.

**Symptom.** With one flipped bit in the newest base, every later time failed to restore although the earlier base and its windows were whole. `prune` then deleted those. It also accepted a `--before` in the future.

**Cause.** `prune` checked the remaining base only by its sizes, and a restore knew only the newest base.

**Fix.** Before it deletes a base, `prune` verifies the digests of the one that remains, which needs no identity. The command refuses a time more than a minute ahead. A restore, also with `--dry-run`, continues from the next
earlier base when the damage is in a base. Both give the same rows, so its finished ranges stay.

**Cost.** One prune for each base reads all of it.

**Tests.** `TestDamagedBaseIsAvoidedAndNeverTheLastOne`, `TestContinuousBackupUsageErrors`, and `TestRestoreFallsBackFromADamagedBase` in `test/sim`.
