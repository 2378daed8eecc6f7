# Releases of large orders exceeded a gateway's memory

**Found by** an independent test of real processes.

**Symptom.** 400 concurrent releases of 100 lines took a gateway with 256 MiB to 600 MiB.

**Cause.** A release or a refund writes its ledger entry under each of up to 102 subjects, which is 1.4 MB. Its reservation was 48 KiB.

**Fix.** Rule 2 of [limits.md](../limits.md). The call reserves those copies, whose size follows from its request. The peak is 174 MiB.

**Test.** `TestReturnReservesItsLedgerCopies` in `gateway`.

**Cost.** Fewer large releases run at once: about 25 at 256 MiB (calculated). The others wait.

**The same mistake elsewhere.** The cancellation of the largest order builds 200 KiB, and had reserved 48 KiB. A single one now reserves that much. In a batch, the
large ones share half of the reservation and wait for each other, and a finished order's record is dropped unless the reply has it
(`TestBatchCancelsTheLargestOrdersWithinItsReservation` in `write`).
