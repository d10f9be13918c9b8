# Planner statistics

## Problem

The planner assumed ten rows for any equality, and took the first index on a tie. Of the 42 queries in
`tests/benchmarks/clerk_queries/development.sql`, on a million parcels, 19 took more than 3 times
PostgreSQL's CPU time and 9 more than 100 times. The geometric mean of the ratios was 8.0.

## Where the statistics live

| Option | Outcome |
|---|---|
| Replicated rows, as in PostgreSQL's catalog | Not built. A refresh would be a commit and a new stored format, and would have to be kept out of certification and of the catalog version. |
| Probe the index at planning time, as MySQL does | Not built. It is always current, but says nothing about unindexed columns or joins, and costs disk reads in every planning. |
| A sample in each node's memory, taken on demand | Built. It cannot conflict, and needs no format or upgrade step. The price is that nodes may choose different plans, and that a restart samples again. |

Storage has no random access by row number, only the approximate size of a key range. The sampler bisects the
key space bit by bit for all its offsets at once. Sizes include compression and old versions, so it counts
up to 8,192 rows at the start of each of 32 strata, and scales by the size that those rows take.

| Rows | Estimate on RocksDB, two loads | On the table files | `ANALYZE` there |
|---|---|---|---|
| 1,000,000 | 983,576; 994,034 | 999,891 | 147 ms |
| 3,000,000 | 3,043,367; 3,066,617 | 2,642,099 | 81 ms |

Keeping 1,024 whole rows replaced the selectivity rules that each operator would have needed: a pattern, a
`jsonb` test or two correlated columns are simply evaluated on them.

## Parameters

| Option | Outcome |
|---|---|
| Plan every execution for its values | Not built. It would undo the shared plans of `unprepared-statements.md`. |
| PostgreSQL's rule: five custom plans, then a generic one if it looks no worse | Not built. The sixth value may be the skewed one. |
| A plan records what it assumed, and each execution tests that | Built. |

All values reach the optimizer through one class, which records each answer. Estimates may be off threefold;
guards, such as "`$1` implies the predicate of this partial index", must hold exactly. A statement without a
choice never asks, so statements by key, which are all of the main job's, test nothing.

## Results

Ratios of CPU time to PostgreSQL's, on a machine that other work held at a load average of 15 to 110. Single
queries varied twofold between runs. Each cell has the geometric mean, the highest ratio, and the count above 3.
A set's first run is in bold. The first three rows have one sample per query, the others the median of three.

| State | `development`, 42 | `validation`, 40 | `holdout`, 33 |
|---|---|---|---|
| Before | **8.03; 10,152; 19** | | |
| Statistics, plan variants and the paging plans | 0.93; 9.2; 7 | | |
| The same | | **1.24; 44; 10** | |
| Leading gaps, fetches through a cursor, decoding in place | 0.93; 10.0; 5 | 0.89; 62; 2 | **1.20; 16.4; 6** |
| Costs of sequential fetches, `NOT IN`, and table files instead of RocksDB | 0.42; 1.5; 0 | 0.58; 2.5; 0 | 0.51; 2.6; 0 |

The last step mixes two causes, and most of its mean is storage's: counts and table scans kept their plans.
So a fourth set, `untuned`, had its first run on that code: **0.87; 13.9; 4** of 22. The target of no query
above 3 is missed there, by queries of a few milliseconds:

| Query | Ratio | Finding |
|---|---|---|
| alphabetical codes | 13.9 | PostgreSQL's plan. It took 0.39 ms instead of 2.6 on a second load; the cause is unknown. |
| latest of two large customers | 8.1 | PostgreSQL's plan. Stepping backward within blocks is over a third of its time. |
| latest of a mid-sized customer | 8.2 | Near the break-even point, we sort 1,814 rows where PostgreSQL walks 3,373. |
| silent devices | 5.4 | 500 range probes, where hashing 772 rows is cheaper. A join now builds its table once the probes have cost as much as the estimated build, which left 328 probes and was not timed again. |

What single changes gained, by the query that needed each, in ms:

| Change | Query | Before | After |
|---|---|---|---|
| Statistics | common status, rare customer | 3,029 | 0.11 |
| Join order by estimates | parcels of a rare country | 1,713 | 12.6 |
| Ordered index with a filter | latest with a common status | 99 | 0.68 |
| Incremental sort | tie-breaker | 1,148 | 0.57 |
| Merged ranges | latest of an array of devices | 20.6 | 0.17 |
| Merge of `UNION ALL` | activity feed | 537 | 0.16 |
| Index intersection | two moderately selective indexes | 15.0 | 4.2 |
| Deciding `$1 IS NULL OR ...` | optional filters | 1,807 | 0.13 |
| Dropping unused left joins, and then reading only the index | count through a view | 55 | 2.2 |

## Wrong guesses

- **True row counts made small tables conflict.** Scanning ten rows is cheaper than a probe, so an `UPDATE`
  joined to `unnest` read its whole table. A scan without a key now carries a fixed penalty, five times as large in a writer.
- **An ordered index under `LIMIT` is a bet.** The oldest parcels in transit are 90% into the index on the
  creation time: 1,168 ms, where PostgreSQL took 128. The sampled rows now show whether the matches start late.
- **All fetches were given one cost.** Two weeks of parcels were read by a table scan, at 16 times PostgreSQL's
  time, although their rows are adjacent.
- **The first fix for `NOT IN` did nothing.** I matched `<> ALL`, and the binder produces `NOT (= ANY)`. It had no plan test.
- **5,000 optional filters planned for 268 s,** against 14 s before, because each tried an index union over all
  the others. With at most eight attempts, the statement takes 0.7 s.

## The executor's share of a scan

The share of the samples of `perf` in `quorate::sql`, times the node's CPU time, divided by PostgreSQL's whole
time. `memcpy` and `memcmp`, 2% to 8% of the samples, are not attributed. One run each, on a million parcels.

| Query | Before | Decoding in place, and no key decoding unless needed | The whole scan, on the table files |
|---|---|---|---|
| `count(*)` | 1.41 | 0.53 | 1.5 |
| Two filters | 0.65 | 0.34 | 0.8 |
| `GROUP BY` with a sum | 1.30 | 0.59 | 0.9 |
| Top 10 | 1.54 | 0.67 | 0.8 |

PostgreSQL's own time moved by up to two thirds between the runs, so the gain is smaller than it looks: the
shares went from 16%, 24%, 29% and 28% to 12%, 18%, 28% and 21%. RocksDB had been most of a scan all along, and
a vectorized executor was not built.
