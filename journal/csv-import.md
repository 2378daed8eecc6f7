# Validating a large CSV file before importing it

## Problem

A bad file must be refused before anything is written, and two rows with one ID and different values make a
file bad. A set of all IDs does not fit in bounded memory at 30 million accounts or 150 million coupons.

## Design

One pass parses the file and writes each row twice: to a staging file in file order, and to one of 256
partitions by the hash of its ID. Each partition is then searched with a map, and a bit per line marks equal
duplicates. The import reads the staging file, so a pipe works, and a source that changes after validation
cannot bring in unvalidated rows. Memory is four partitions and the bit set, so it does grow with the file,
but by a few bytes a row.

A Bloom filter or short fingerprints were not tried: both need a second pass to confirm a match.

## Measurements

30 million accounts (709 MB), on a 32-core virtual machine that was busy with other work. One run each.

| Command | Partition search | Time | Peak memory of the command |
|---|---|---|---|
| `jorvik import accounts FILE --dry-run` | one goroutine | 29 s | 100 MiB |
| `jorvik import accounts FILE`, 6 servers and 2 gateways | four goroutines | 65 s | 213 MiB |

The gain of the parallel search alone was not measured.

## What is never guessed

The delimiter is the one under which a line has the required column names, so neither a title nor the data
can mislead the choice.

The first version accepted only plain integers. Of 161 generated spreadsheet variants of three files it
misread one: a closing Markdown fence in a one-column file became a coupon code. That is now an error, and
`5.0` and the Unicode minus sign, which have one reading, are accepted. `1.000`, `1,000`, `12.00` and exponents
stay errors: the first two differ between locales, the third is probably major currency units, and the last
has usually been rounded.
