# The ledger

Adjustments, refunds and changes of availability each left a record under their request ID, to make a repeat safe. Nothing could list them. They named no
caller, and those of refunds and availability held only a hash. A filter by shopper, item or order must cost its result.

## Where an entry is stored

| Option | Why not |
|---|---|
| In the request's record, with a scan for filters | A filter costs all requests, and a top-up of every account makes 30 million. A value holds 64 KiB, and a block names up to 1.3 MB of IDs. |
| Beside the shopper, the item and the order | Every row of the stock table is resident, a listing of items or accounts would pass over the entries, and an order's key has no suffix. |
| In a new table | The tables are fixed when a cluster is initialized, so an upgrade would have to create shards. |
| One row, and an index row for each further ID | A second read for each page, for a few bytes saved. |
| **In the table of requests, once under each ID that it names** | Chosen. A refund of n lines has n + 2 copies, at most 1.4 MB. |

A request with many shoppers or items has one entry for each. The value is the API's message, so a new field needs no new encoding. Backups, restores
and the index of changes needed nothing, because these are ordinary values. An entry needs no condition: only one transaction can insert the request's record.

That record starts with a marker and the sum of the hashes of its entries' rows. The marker tells it from an earlier release's record, which a listing must turn into an entry
itself. The sum lets `audit` find a missing, changed or stray row with one relation, whatever the kind of request.

## Adjustments of earlier releases

They have their ID and delta, but no row under that ID.

- A backfill needs an owner, a marker, a second run after each restore, and a rule for snapshots from before it.
- Scanning the table for every filter would charge new clusters for data that they do not have.
- Comparing the sum of the indexed deltas with the item's total misses earlier ones that cancel.
- **Chosen:** an adjustment already reads its subject's initial value. It now also reads the sum of the adjustments, and if there is none, its entry gets a rank that sorts first.
  An adjusted subject without such an entry has earlier ones, and only its filter scans the table. The test costs a read and a scan of one row for each page.

Seed 17 found the first version wrong. A counter that a delta has created is visible, as 0, also below that delta's timestamp. The test read the counter and scanned at
one snapshot, found no entry, and chose the whole table. The next page chose the index, and refused the token. The scan now takes a later snapshot.
