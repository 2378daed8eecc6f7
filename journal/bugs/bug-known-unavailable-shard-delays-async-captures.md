# Many captures of an unavailable shard delay the others

**Found by** an independent test of the clients (`known_unavailable_shard_delays_async_captures`). **Open.**

**Symptom.** Beside 20,000 pending captures, those of healthy shards had a p99 of 1.9 s.

**Cause.** Above 16,384 pending calls, the Go client keeps sharing messages, and a message is answered with its slowest part.

**No fix was built.** It needs a result for each capture, which changes the API.

**Test.** `TestKnownBugManyCapturesOfAnUnavailableShardDelayTheOthers`.
