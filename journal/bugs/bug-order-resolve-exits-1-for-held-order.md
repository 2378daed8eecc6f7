# `order resolve` exited as for an aborted order when it had no answer

**Found by** an independent check of the clients.

**Symptom.** With its gateway down the command exited with 1, and the order was held.

**Cause.** The status described the command's own send, where a script needs the order's outcome.

**Fix.** Without an outcome the command exits with 3, unless the command line or the ID is invalid.

**Cost.** None on the order's path.

**Test.** `TestResolveWithoutAnAnswerExitsAsUnknown` in `internal/cli`.
