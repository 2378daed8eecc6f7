# A server that has missed more than 512 terms cannot recover its other shards

**Found by** reading the rule for disputes, and repeated in a directed test. **Open.** It was not tried on real processes.

**Symptom.** A server returns after one of its shards has had more than 512 leaders and has removed it. It has the only log of a second shard. Even `--accept-loss` does not continue that shard. No file is deleted.

**Cause.** The cluster's history of the first shard no longer reaches back to the server's, so the two cannot be compared. That counts as another history, and such a server shares no later commits in any shard (S28).

**Considered.** Exempting a comparison without a result would also exempt a copy that has run and is as old, whose orders the cluster never confirmed.
`WasGivenUpBy` needs the last common entry, which is what was dropped. A history without any cold start cannot be that of a copy, but one restart of all voters ends that exception.
A longer history only moves the limit. The wait stays, because the alternative is a wrong answer.

**Test.** `TestKnownBugServerThatMissedManyTermsCannotRecoverItsOtherShards`.
