# The sales on full nodes and on 2 TB

## Questions for separate machines

One machine has neither the disk for 2 TB nor the cores for the sale's reads.

- Does the whole sale still collapse on nine full nodes, now that a list reads one block? What do a restart and a rebuild of such a node cost?
- Do both sales run for ten minutes on 2 TB with cold caches, through the death of a server, of the oracle's leader and of a gateway? What sets their tail?
- On that store, how far are 1,000,000 attempts and 3,000,000 placements a second from their limits, and how long does `audit` take?
