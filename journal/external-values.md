# Large values under their own keys

## Problem

A mutation is a row's image. An increment beside a 200 kB value logged 199 kB and ran at a fourteenth of PostgreSQL's rate, and each scan of a parcel
rewrote 170 unchanged bytes of `details`. Logging only changed columns would make every node read the old row.

## Expiry

An update can extend a row's deadline. Storage knows only keys with deadlines, drops them in any merge, and converts them by one history of `ttl` changes.

| Option | Verdict |
|---|---|
| **Values have the row's deadline, and are written again when it changes** | Chosen. It is the rule of index entries, and storage stays unchanged. A table with a `ttl` and no `ttl_column` gains nothing in its log |
| Values get a later deadline, and are rewritten when the row's passes it | Expired data stays for up to another `ttl`. `RESET (ttl)` would make the values of expired rows permanent |
| Values have no deadline, and merges look up their rows | A point read per merged value; checksums would depend on the merges; files no longer expire whole |
| A mutation that only moves a deadline | Either the applier reads and rewrites the value on every node, or a merge of older runs drops it before it meets the extension |
| Keep the stored deadline while it is in the same rounding group | The start time is recovered from the deadline, so a later `ttl` change would expire the row up to 10 s early |

A retained value keeps its older sequence number. That is safe because the writer compares resolved deadlines, on which later `ttl` changes act alike,
and reads the old row as certified, so the commit precedes the deadline. None of the other options was built.

## The keys

| Option | Verdict |
|---|---|
| A storage identifier for each table's values | Existing tables lack one, so the first large value would need a schema change |
| After the row's own key | Scans of narrow columns would pass the values, and share their blocks |
| **Under the table's prefix, after all rows** | Chosen. `DROP`, `TRUNCATE`, `ttl` changes, table locks, the prefix replacement of a large `COPY` and `pg_table_size` needed no change. Every scan of rows must end at `FF` |

The field precedes the clustered key, so each column is one ascending range. A scan steps through it beside the rows (`DependentReader`), and storage gives it its own partition.

Every write of a value comes with a write of its row. So a read of a value is not certified, traced or locked, and only has to use its row's snapshot and write position.

## Not reading them

An `UPDATE` or `DELETE` leaves a reference in each column that neither its plan nor `WritePlan::list_uninspected_columns()` uses. A reference is a kind of `Value`,
so it survives joins and spills. The writer reads the stored row again to learn its references, but only if the old row has a large value or the descriptor
says that a small value or a dropped column can be external. That flag is also why the test setting acts on new columns and not on writes: a node without the
setting would leave values behind.

A hash in the reference would spare the comparison of an assigned value, but a collision would lose an update. Values of equal size are compared instead.

## Measurements

All on a machine with a load of 50 to 120 on 32 cores. `wide_updates.py --duration 4`: five nodes on the emulated network and 300 clients, so the round trip limits both. PostgreSQL 15 waits for any two of four standbys.

| Value | Updates/s | Log bytes | PostgreSQL: updates/s | WAL bytes |
|---|---|---|---|---|
| 200 B, in the row | 14,769 / 15,834 / 15,011 | 217 | 9,254 / 9,378 / 9,574 | 179 |
| 2 kB | 15,889 / 16,688 / 16,517 | 29 | 9,048 / 3,682 / 9,995 | 417 |
| 20 kB | 17,549 / 17,120 / 16,333 | 31 | 10,198 / 7,917 / 9,577 | 183 |
| 200 kB | 13,189 / 13,545 / 14,566 | 32 | 8,794 / 8,541 / 8,377 | 182 |

The two did not alternate, and the load was higher during PostgreSQL's runs.

`evening-sort` as in [the caches' entry](row-cache.md#lending-unused-memory-to-the-caches), one run each, without the data check:

| | Reads per write | Log bytes | Table bytes |
|---|---|---|---|
| Whole parcels | 1.03 | 241 | 196 |
| `--external-details` | 0.29 | 75 | 111 |

Reads from one node's memory, as the ratio to rows with the value inside: the least server CPU time of five alternating runs, then the least duration.

| Value | One row | 100 rows | All rows | Parallel sum of the lengths | Sum of another column |
|---|---|---|---|---|---|
| 2 kB | 0.85, 0.95 | 1.18, 0.97 | 0.97, 0.86 | 1.20, 1.00 | 0.26, 0.71 |
| 20 kB | 1.19, 1.16 | 0.81, 1.01 | 0.91, 0.92 | 1.08, 1.01 | 0.05, 0.43 |
| 200 kB | 0.92, 0.97 | 0.96, 1.06 | 0.94, 1.07 | 1.03, 1.10 | 0.02, 0.25 |

Single runs varied by up to 2x. A point read that misses every cache needs one more disk read for each value; that was not timed.

Two things failed first:

- The parallel sum took up to 1.6 times as long, with ranges that were divided by the size of the rows alone, and read-ahead that passed a range's end. Estimates of row ranges now include their values.
- Finding the fields that have values by bisecting size estimates made `verify` run for minutes. The estimate of an empty range can be a whole block, so all 1,600 fields seemed to have some. It now seeks their keys.

## What remains

- The change feed's record has every value, so a published table still logs them. PostgreSQL's marker for an unchanged value would fix that, but consumers must then keep the old one.
- Triggers, partitions and `ON CONFLICT` read the values that they leave unchanged.
- A row of many values under 1,800 bytes is still written whole.
- A salvage loses a row if an unchanged value is damaged, although the log has its last update.
