# With `DisableRetries`, interrupted calls did not match `ErrClosed`

**Found by** an independent check of the clients.

**Symptom.** About half of the calls that `Close` interrupted gave a plain `Canceled`.

**Cause.** An error that may not be retried was returned before the client's lifetime was checked.

**Fix.** Calls and watches check it first. A batch that already has results still returns them, with its open orders as unknown.

**Cost.** None on the order's path.

**Test.** `TestCloseWithoutRetriesGivesErrClosed` in `client`.
