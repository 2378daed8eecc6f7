# A shopper's newest orders

Holds are stored by shopper and order ID, and only the order's record has the placement's `commit_ts`.

| Option | Verdict |
|---|---|
| An index by time | A further key in every placement, and a format change. Not built. |
| Sort the holds by their versions, which bound the placement's time from above, and read records until that bound is passed | Reads few records for a first page, but as many for a late one. Not built. It is the next step if long histories matter. |
| Read all of the shopper's orders for each page, and keep the newest | Chosen. Up to 100 orders take the same two reads as an unsorted page. |

A page reads at most 100 unsorted pages, one at a time, so its memory is that of two pages. With 10,000 orders a page of 100 took 1.1 s, in a test
that shared four cores with others. A longer history is refused, since a bot's million orders would occupy a gateway for minutes.
