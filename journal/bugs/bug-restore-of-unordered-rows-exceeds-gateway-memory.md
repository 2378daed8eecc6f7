# Finishing a restore of interleaved rows took memory for every row

**Found by** an independent test of the storage's limits (`restore_of_unordered_rows_exceeds_gateway_memory`).

**Symptom.** 12 million rows from four workers took 1.5 GiB of a gateway with `--memory 256MiB`.

**Cause.** Each row was a run of 40 bytes in a growing slice, which was then cloned.

**Fix.** The numbers go into a Roaring bitmap for each partition. Merging after each page would not help: receipts are sorted by their digests, so half of
the rows are isolated at some point.

**Cost.** A dependency. The worst order takes about a bit for each row, which is not charged to `--memory`.

**Test.** `TestCheckOfInterleavedRowsTakesLittleMemory`.
