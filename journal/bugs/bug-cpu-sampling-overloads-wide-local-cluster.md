# CPU sampling may overload a wide cluster on one machine

**Found by** an independent test of wide clusters (`cpu_sampling_overloads_wide_local_cluster`). **Open.**

**Symptom.** 240 servers on five cores used twice the CPU of 09c3f79. A second run did not confirm the failure.

**Cause.** Each probe starts a 25 ms timer for 3 s, and a gateway with work probes every server.

**No fix was built.** It needs a profile of 1,000 processes, and a measurement of what the sampling gains.

**Test.** `TestKnownBugOneProbeStartsOverAHundredCPUSamples`.
