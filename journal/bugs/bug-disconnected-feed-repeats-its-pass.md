# A feed consumer that was disconnected while it caught up started again

**Found by** a review of the [fix for evicted consumers](bug-evicted-feed-never-catches-up.md).

**Symptom.** If connections lasted less than a pass, `resolved_ts` never advanced.

**Cause.** A pass reads in key order, so no timestamp describes its progress.

**Fix.** A response has a `resume_token` with the pass's snapshot and its unread ranges. A stream that gets it reads only those, at a fresh snapshot, and then resolves the first one.
The Go client and `--follow` send it by themselves. Other callers pass it with `after_ts`, or repeat the pass as before.
An independent check found two refused tokens: an empty cluster rounded the cursor under one, and a gateway of 838b2c3 refused the query parameter. A token now belongs to the rounded cursor, and needs gateway version 3.
The first token also advanced only once all rows of a step were sent, which can be 24 MB of JSON. It now advances with every response. HTTP accepts an empty one.

**Rejected.** Passes over slices of time would need no token. But each slice scans the same blocks again, and consumers take a cursor above 0 to mean that they have every order.

**Cost.** About 12 characters for each order shard in a response of an unfinished pass.

**Tests.** `TestConsumerCatchesUpAlthoughItsStreamsEndEarly`, `TestResumeTokenBelongsToTheReportedCursor`, `TestResumeTokenNeedsGatewayVersion3`, `TestResumeTokenAdvancesWithEverySentRow` and `TestWatchResumesFromItsCursorUntilAFinalError`. The simulation's consumers move to a new stream within their passes.
