# Declaring two voters lost orders without `--accept-loss`

**Found by** an independent check of the documented limits, on real processes.

**How it showed.** One server lagged, and the other two lost their disks. `declare-lost` of both exited with 0, and 24 confirmed orders resolved as "aborted".

**Cause.** A plan counted as a loss only if a survivor had heard of a commit that it lacked. A majority can commit without anyone else hearing of it.

**Fix.** If the missing voters are a quorum of the committed membership or of a pending one, the plan needs `--accept-loss`
(`ErrMajorityMissing`). It then takes the same path as a known loss, because the unseen commits may include a split. Two of four or five voters are no majority.

**Cost.** The flag is needed even if the survivor happens to be complete.

**Tests.** The model's `two_declared` and `empty_and_declared` violated R1 under the former rules. `TestMissingMajorityNeedsAnAcceptedLoss` covers each size of group.
