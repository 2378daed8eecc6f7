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
has usually been rounded. (The next section relaxes the rule for exponents.)

## Imports that exited 0 with the wrong rows

A review of 71cff9e found six such files. "Never guess" had been applied to cells, but not to rows or to the store.

| File | Chosen | Rejected, and why |
|---|---|---|
| One ID and value, two locations | An error. Each staged row carries a hash of its ignored cells. | Adding the values: a repeated row with another note would oversell. |
| `Total units,12` | Summary wording, on the last row or with the sum of the rows above. Without such wording, the sum of three or more rows under a label of another form. | Wording alone refuses `Total Recall` anywhere. The sum alone refuses stocks of 1, 2 and 3. Form alone refuses a last coupon with a space. |
| `'7700123` | The marker is removed before a number or a date. Before other text it is an error, and exports double a leading apostrophe. | Always removing it changes `'tis` silently. |
| A row exists with another value | It is compared with the current value and the total. | Reading before any write makes every first import pay for a million reads. The starting value would be the exact test, but the API does not return it. |
| A redeemed coupon | An error unless the cluster agrees, or `--skip-redeemed`. | Skipping by default hides a coupon that is spendable in the cluster. Creating it as redeemed needs an order, or the audit fails. |
| Truncated UTF-16 | U+FFFD anywhere in decoded UTF-16 is an error. | Checking only IDs misses a cut in an ignored column. |

A footer in unknown words whose value is not the sum still becomes a row.

An exponent is accepted if its digits reach the units: `4.0E+01`, but not `1E+03`. Of 206 generated variants of four
files, 71cff9e misread one (a no-break space inside an ID, now an error) and refused three ordinary ones (exponents).
Now none is misread, and each refusal names its cause.

### Cost

Old and new alternately, on 32 cores with a load average of 20 to 30 from other work. `import KIND FILE --dry-run` on a
million rows; median and range of five runs, in seconds:

| File | 71cff9e | First version (71cff9e in that series) | Final |
|---|---|---|---|
| Accounts | 0.87 (0.73-0.99) | 1.12 (0.84) | 0.83 (0.77-0.91) |
| Items with two ignored columns | 1.00 (0.99-1.17) | 1.10 (0.88) | 0.99 (0.94-1.08) |
| Coupons without digits | 1.06 (0.91-1.10) | 1.65 (1.05) | 0.79 (0.73-0.88) |
| Five items (21 runs) | 0.034 | 0.035 (0.036) | 0.035 |

The first version ran a second regular expression on every ID without a digit. Byte checks before both expressions,
and faster trimming and newline conversion, paid for the new checks. They were not measured separately.

`import accounts` of a million rows into three local 71cff9e servers, in seconds, with every run:

| Series | Version | New rows | Repeated |
|---|---|---|---|
| 1 | 71cff9e | 2.8, 2.6 | 2.0, 2.7 |
| 1 | Write, then read the rows that exist | 2.5, 2.4 | 3.6, 3.2 |
| 2 | 71cff9e | 3.8, 5.0, 6.0, 2.6 | 4.3, 6.7, 4.9, 4.0 |
| 2 | Final: read first if most of the last batch existed | 4.1, 6.5, 4.0, 4.5 | 5.4, 9.0, 4.2, 5.2 |
| 3 | 71cff9e | 4.9, 5.3, 4.6, 3.9 | 5.6, 5.5, 4.4, 2.7 |
| 3 | Final | 4.5, 4.9, 4.7, 3.0 | 4.5, 5.2, 4.6, 4.7 |

The load average reached 110 in series 3, so only large differences show. Its median CPU time, of the command and the
cluster together, was 17.0 s before and 15.9 s after for new rows, and 19.0 s and 18.4 s for repeated ones. A file of two
rows took 0.05 to 0.08 s with both versions.

## One rule for a coupon file's columns

The importer of 09c3f79 classified each further column by its name and cells, with about 600 lines of patterns. It
still made a draft under `post_status` and a card with a `Disabled At` date spendable, and took `redemption_quantity`,
a limit, for a count of uses. No list of words can close that: every shop system has its own names.

Now the file is refused until `--ignore-column` or `--redeemed-column` names each such column. An unnamed column
refuses only with a value, because spreadsheets write empty ones. Rejected: applying the rule to items too. Their
further columns are ignored by documented behavior, so the checks of `paused`, `active` and `status` stay.

Tests: `redemption_test.go`, `TestStageFindsRedeemedCoupons`, `TestStageFindsRedemptionsUnderSimilarNames`,
`TestStageRefusesUnknownWordsForARedemption` and the coupon cases of `TestStageRefusesShiftedCells` and
`TestStageReadsLocalizedBooleans` tested the deleted patterns; `coupon_columns_test.go` replaces them.
`TestKnownBugFlagUnderAnUnknownWordIsIgnored` became `TestStageListsEveryUndefinedCouponColumn`. The cases of `active`
and `status` now use item files.

## A file that ends within its last row

A row with too few cells was already refused. Cutting five small coupon files at every byte showed two further cases in which a redeemed coupon
became spendable: the file ends directly after the delimiter before a mark (`A1,`), or the code is the last column and its prefix is a
redeemed code of the lost rows (`no,A1` from `no,A10`). In a file with a column of marks, a last row that has no line break and ends in one of those ways is now refused.
Requiring a line break of every file was rejected, because files that are typed or built by joining lines often lack it.

Of 382 generated variants of eight sample files, none was misread by an import. `coupon revoke` took a file whose header has another
name than `coupon_code` for a list of codes, and exited with 0 after revoking nothing. It now exits with 1 if no code exists.

## The rejected forms and their reasons at f0241de2

| Cell or row | Why |
|---|---|
| `1,000`, `1.000` | The separator marks thousands in some locales, and decimals in others. |
| `1E+03`, `1.23457E+11` | Digits are missing, so the number may have been rounded. |
| Money with decimals: `19.99`, `20.0` | It suggests major units. |
| The same ID with different values | Neither can be preferred. |
| The same ID and value, with different other columns | `W-1,Leeds,50` and `W-1,York,50` could mean 50 or 100. |
| An ID such as `1.23457E+11`, `#N/A` or `Total` | A spreadsheet rounded it, or it is not data. If it is the real ID, put an apostrophe first: `'Total`. |
| A footer such as `Total units,12` or `(3 rows)` | It has a summary's wording, and is the last row, holds the sum of the rows above, or is in a coupon file. An apostrophe makes it an ID. |
| A last row with the sum of three or more rows, and the only ID with a space or without a digit | It is probably a total in other words. If it is data, move it up. |
| An ID with a no-break space, a soft hyphen, a direction mark, another invisible character or U+FFFD | It would look like another ID. An apostrophe keeps it as it is. Joiners and variation selectors are accepted beside other scripts and emoji. |
| Any other ID that starts with an apostrophe: `'AB-1` | It may be a text marker. Write `AB-1`, or `''AB-1` for the ID `'AB-1`. |
| UTF-16 that ends within a character, or has an unpaired surrogate or U+FFFD | The file is damaged. |
| An ID that is empty, over 128 bytes, or has a control character | The store does not accept it. |
| A quoted cell of several lines that contains a row, or whose first and last lines are rows without the quotes | Stray quotes have probably enclosed other rows. If the file has no spaces after its delimiters, `Via Roma, 12, Milano, IT` is no row, unless it has exactly the header's cells. |
| More cells than the header has | A delimiter is probably not quoted, as in `lamp,1,500,`. Further empty cells are accepted unless a thousands separator, a decimal comma or an earlier column of text may explain them, or the other rows lack them. |
| A line above the header that looks like a row | The header was probably sorted with the rows. |
| An item with a value under `opens_at`, `closes_at` or `paused` | It would be on sale at once. Import it with stock 0, run `item set-availability`, and import adjustments. |
| An item that is marked as off, as by `active` `no` or the `status` `disabled` or `expired` | It could be sold. |
| An item with an unknown word under `active`, `enabled`, `status`, `product_status` and the like | It may mean off. Known are true flags, also localized ones such as `WAHR`, and words such as `active` and `in stock`. `state` may have any unknown word. |

IDs are text: `00123` and `123` are different. Format the column as text before a spreadsheet drops zeros.
