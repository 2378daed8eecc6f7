# A restored cluster could refuse its own snapshots after an accepted loss

**Found by** an independent reading of the operator's tools. It was shown in a test, not on real processes.

**Symptom.** If `--accept-loss` continued the metadata group from before the end of a restore, every later `ReadSnapshot` gave `OUT_OF_RANGE`, for good.

**Cause.** The band is stored twice. The oracle's copy was gone, and the gateways checked against the one in the restore's marker.

**Fix.** A gateway's probe sets the marker's band again when it gets a timestamp outside it.

**Cost.** None. A `commit_ts` from the second before that probe stays invalid as a snapshot.

**Test.** `TestRestoredClusterRegainsItsTimestampBand`.
