# Without /proc, a server advised emptying its data directory

**Found by** an independent check of the fix of [the late mount](bug-late-mount-is-overwritten.md).

**How it showed.** In a sandbox without procfs, the start failed with "LOCK: no such file or directory" and the advice to rebuild the server.

**Cause.** Nothing checked that `/proc/self/fd` leads to the pinned directory.

**Fix.** `PinDirectory` checks that, and the refusal says to mount `/proc`. Falling back to paths would bring back the overwritten volume.

**Test.** `TestDescriptorPathMustNameTheDirectory` in `internal/durable`.
