# gRPC resent a committed order unnoticed, and the client reported a refusal

**Found by** an independent check of the fixes for wrong answers.

**Symptom.** Behind HAProxy, a gateway died after a commit. The other gateway refused the order, and the client reported
`StatusRefused` with one send.

**Cause.** HAProxy resets the stream with `REFUSED_STREAM`, which gRPC takes for proof that nothing was processed, and so replays
the messages.

**Fix.** The client gives gRPC no buffer for a replay, so it sees and counts each send. The manual names the setting for other
gRPC clients.

**Rejected.** `WithDisableRetry` does not cover these retries.

**Cost.** With `DisableRetries`, a call that races with a `GOAWAY` is now unknown.

**Test.** `TestGRPCDoesNotResendAStreamThatAProxyRefuses` in `client`.
