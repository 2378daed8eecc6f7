# `--join "A, B"` ignored B

**Found by** an independent check of the operator's commands.

**Symptom and cause.** The flag is split at commas, and ` B` passed as a host name that never resolves. The process
depended on A alone without saying so.

**Fix.** Each entry is trimmed. It costs nothing.

**Test.** `TestJoinAddressesAreTrimmed` in `internal/cli`.
