# Item watches over HTTP were not charged for their items

**Found by** an independent check on real processes.

**Symptom.** 250 clients that watched 4,900 items and did not read took a gateway with 256 MiB to 700 MiB. The peak is now 139 MiB.

**Cause.** Only the fields of a body paid `rowCost`, and an encoded line was not charged.

**Fix.** Query parameters count as fields, and a line is charged while it is written.

**Cost.** A small gateway admits as few large watches over HTTP as over gRPC.

**Tests.** `TestHTTPWatchOfTheMostItemsWorksAndIsReserved`.
