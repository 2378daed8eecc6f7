# A burst of captures collapses the TypeScript client

**Found by** an independent test of the clients (`typescript_capture_burst_ends_unknown`). **Open.**

**Symptom.** Most of 200,000 concurrent captures ended unknown, after up to 119 s.

**Cause.** After a shared message's 1 s, each of its calls is sent alone, without a bound.

**No fix was built.** A bound like the Go client's would copy [its bug](bug-known-unavailable-shard-delays-async-captures.md). A result for each capture removes both.

**Test.** `clients/typescript/test/known-bugs.test.ts`.
