# With `HTTPS_PROXY` set, a connection error blamed `--address`

**Found by** an independent check of the commands.

**Symptom.** The error did not name the proxy.

**Cause.** gRPC uses that variable silently.

**Fix.** The error names the variable, the proxy without its password, and `NO_PROXY`.

**Cost.** None on the order's path.

**Test.** `TestConnectionErrorNamesTheProxy` in `internal/cli`.
