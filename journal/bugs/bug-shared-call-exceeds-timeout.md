# A shared call exceeded `Config.Timeout`

**Found by** an independent check of the clients.

**Symptom.** From 16 concurrent calls on, a call with a timeout of 200 ms took 1,202 ms.

**Cause.** The timeout started only after the shared send.

**Fix.** It starts before the call joins a shared message.

**Cost.** One timer for each shared call.

**Test.** `TestSharedSendCountsTowardTheTimeout` in `client`.
