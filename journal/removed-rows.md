# Scans over removed rows

## Problem

A queue with 1,000 live rows, of which a million had been deleted, took 160 ms to read its head instead
of 1 ms. An `INSERT` of many rows slowed down as much, because it looks for the table's first key. A
removal stays in a recent table until the flush, and on disk until it is merged into the oldest run.
Expired rows behave the same.

## Options

| Option | Assessment |
|---|---|
| Merge a range once a scan has crossed many removals | The engine does this, to free the space. It cannot help the recent tables, which held most of that million |
| Count live rows in each node of the recent table's tree | A count is right for one snapshot only, and a removal must still hide the rows below it |
| **Remember the ranges that scans found empty** | Chosen. One mechanism above all layers covers removals and expiry |

A range stays empty until a commit puts a key into it, so the applier splits the ranges at each put. With
no range, which is the usual state, that costs one uncontended mutex per `apply()`. A scan asks only after
32 consecutive invisible rows, and reports only after 128.

## Two races

- A scan's snapshot is older than the last commit, and the applier has not checked the commits in between.
  A report therefore only starts the tracking. The range becomes usable when a snapshot that has those commits
  reports it again. Each removed row is read about twice in all, instead of once per scan.
- Joining a new report to the range before it would make the whole range valid only from the newest snapshot
  on, and every worker with a slightly older one would read the million rows. Adjacent ranges stay
  separate, and a scan follows the chain. Beyond 128 ranges, the pair that has been valid longest is joined.

## Result

With RocksDB, which hides its tombstones from the caller, one of the two cases above still reached 173 ms.
The table files return their removals, and both cases stay under the 15 ms that the check allows.

The space comes back without further writes. On three nodes with about 200 MB of table files each, under
1 MB was left 15 s after one table's `ttl` was shortened to a second and the other's rows were deleted.
