# The store in directory format 4

Segments and manifests of this format have version 3.

## Problem

Checkpoints cost 6.7 µs an order on three replicas, and each merge pass 9 µs and 460 bytes. Merges could not be postponed,
because a lookup probed one Bloom filter in every run. The budget for 1,000,000 orders/s is 12 µs and 1,000 bytes in all, of which the log takes 480.
