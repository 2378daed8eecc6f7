# nginx refused the resume token of a feed with many shards

**Found by** an independent check of the change feed.

**Symptom.** With 725 order shards, nginx answered 414 to every resumption of an HTTP `WatchOrders` early in a pass. No change was lost.

**Cause.** A token has about 12 bytes for each shard that the pass has not finished, and nginx limits the request line to 8 KiB.

**Fix.** The documented settings raise that limit to the gateway's 64 KiB. The gateway's own limit applies from about 5,500 order shards in one partition (calculated).

**Cost.** Existing deployments must add the setting.

**Test.** `TestDocumentedNginxForwardsALongResumeToken` in `deploy`, which gets 414 without the setting.
