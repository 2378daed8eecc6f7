# A capture that was sent late could commit after an accepted loss

**Found by** a review of the journal. [S38](../lost-batch-record.md) had allowed it.

**Symptom.** A capture that was sent up to 200 ms after `expires_at`, and whose gateway died, committed if the metadata group then lost its batch's record.

**Cause.** Its `start_ts` was prefetched, so its locks looked like those of a timely capture.

**Fix.** A group of captures requests its `start_ts` beside its lookups. No fast attempt with a deadline uses a prefetched one.
The record of a loss stays: it is stored state, and without a loss a recovery still decides as the coordinator would.

**Cost.** A capture with a deadline waits for the slower of its lookup and one round of the oracle. It was not timed by itself.

**Test.** `TestCaptureSentAfterItsDeadlineDoesNotCommitAfterALossOfRecords` and `TestCaptureRequestsItsStartTSBesideItsLookup` in `txn`. The model of a capture
now forbids a late commit after a loss too, and finds one with a prefetched `start_ts`. That weakening replaces "recovery trusts no record", which now breaks no property.
