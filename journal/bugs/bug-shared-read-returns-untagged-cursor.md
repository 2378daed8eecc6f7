# A busy Go client returned a snapshot timestamp without its cluster's tag

**Found by** an independent reading of the clients.

**Symptom.** From 16 concurrent reads on, `GetSnapshotTimestamp` could return a cursor that another cluster would accept.

**Cause.** It shared a message with reads of keys, whose timestamps have no tag.

**Fix.** A read without keys is sent alone.

**Cost.** One message for each such call.

**Test.** `TestSnapshotTimestampNeverComesFromAReadOfKeys`.
