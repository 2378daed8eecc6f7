# Reads of an unavailable shard got other orders refused

**Found by** an independent check of the transactions and reads.

**Symptom.** With one shard down, 200 reads of it a second filled the gateway's memory pool, and 74% of the orders that avoided it
were refused.

**Cause.** Reads and lookups had no admission by shard. Each waited for 12 s, also after its caller had left.

**Fix.** Once a shard has been silent for 2 s, each coordinator loop keeps reads and lookups of at most 64 keys waiting for such
shards. The others end as unavailable after 200 ms (`router/shedding.go`). Bulk scans never wait, because they would keep those of
other shards queued. Lock resolution is exempt.

**Rejected.** Refusing at admission would leave the calls of the first 2 s waiting for 12 s. Shedding every call would make a lone
one fail during any recovery of over 2 s.

**Cost.** During an outage of 2 to 12 s, a busy gateway now fails most reads of that shard, which it used to answer late.

**Test.** `TestFewCallsWaitForAShardBeyondAFailover` in `internal/txn`.
