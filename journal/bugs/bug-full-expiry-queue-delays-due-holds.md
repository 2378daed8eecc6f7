# Holds that were not due filled the expiry queue

**Found by** an independent check of the transactions and reads.

**Symptom.** For seconds before a large wave, no hold of the shard expired.

**Cause.** A full queue paused the scans, which go in key order, so earlier deadlines were not found.

**Fix.** A full queue drops its latest deadlines and lowers the horizon, and a later load finds them again. The scans pause only
if the queue is full of orders that are due.

**Cost.** A wave that exceeds the queue is scanned more than once.

**Test.** `TestLaterHoldsThatFillTheQueueDelayNoEarlierOne` in `internal/order`.
