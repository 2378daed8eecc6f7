# An idle process never reported an invalid token file

**Found by** an independent check on real processes.

**Symptom.** 15 s after the file got an invalid line, a server and an idle gateway had logged and counted nothing. Their next start failed.

**Cause.** Only an authorization reloaded the file.

**Fix.** `Authenticator.PollFile` reloads it every second.

**Cost.** One small read a second.

**Tests.** `TestIdleProcessReportsAnInvalidTokenFile` in `cmd/jorvik`.
