# Planner statistics

## Problem

The planner assumed ten rows for any equality, and took the first index on a tie. Of the 42 queries in
`tests/benchmarks/clerk_queries/carrier/development.sql`, on a million parcels, 19 took more than 3 times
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

## Five more schemas

The first four sets shared one schema, and had stopped finding new kinds of fault. Each of these was written for a
new schema, run, and then used for tuning. A cell has the geometric mean, the highest ratio and the count above 3,
from the minimum of three samples on loaded servers, at a load average of 27 to 95. The last three had one
unmeasured pass first.

| Set, in the order written | Code | First result | Cause of the worst |
|---|---|---|---|
| `shop/storefront`, 44 | Before this section | 0.60; 1,324; 2 | `row_number() BETWEEN 41 AND 60` numbered all rows |
| `helpdesk/agents`, 44 | The same | 2.71; 15,391; 15 | Many; see below |
| `forum/members`, 43 | With the plans below | 0.48; 20.8; 1 | Followed authors are the prolific ones |
| `clinic/reception`, 42 | With common values in joins | 0.50; 7.1; 1 | A condition on an index's second key |
| `builds/developers`, 41 | With skip scans | 0.52; 2.2; 0 | |

`helpdesk` was written from a list of PostgreSQL's optimizations that the planner's source lacked, instead of from
an application. That found seven times as many faults as `shop` did, and was the best use of time here.

| Change | Query | Before, ms | After | PostgreSQL |
|---|---|---|---|---|
| Terms common to all alternatives; with parameters, a guard tests that their values are equal | repeated tenant | 2,718 | 0.35 | 0.2 |
| Each table's part of an OR, and building a hash table before the first probe | visibility rules | 201 | 10 to 47 | 8 to 13 |
| Incremental sort under `GROUP BY` | annotated page | 2,267 | under 2 | 1.1 |
| A bound on `row_number()` becomes a limit | first rows by row number | 268 | under 1 | 0.2 |
| `min` and `max` over a union | newest of a union view | 257 | 0.33 | 0.15 |
| Projections computed only for rows that a top-n sort accepts | page of a view | 203 | under 45 | 25 |
| Keyset ranges that start at the whole tuple | keyset page by priority | 45 | under 2 | 0.1 |
| Two `IN` lists as seeks | two lists | 24 | 0.53 | 0.2 |
| Prefixes of `~`, `ILIKE` and `starts_with` | contact by phone | 18 to 22 | 0.3 to 0.6 | 0.1 |
| Join selectivity from both sides' common values | feed with own posts | 5.9 | 1.5 | 0.3 to 1 |
| Skip scan | total for that form | 97 | 18 | 14 to 22 |

"Under" marks a query that was only recorded as below the threshold at which the runs printed a time.

The main job's statements kept their plans. Under callgrind, an execution in `statement_benchmark` went from 4,797
to 4,820 instructions for the read by key, from 14,569 to 14,614 for the latest events, and from 7,836 to 7,868
for the update, before the skip scan. CPU times on this machine varied twofold and showed nothing.

### The fallback of an ordered scan

| Question | Options | Choice |
|---|---|---|
| How to interrupt a scan deep inside a join | An exception would leave the shared results of subqueries half built. | The leading scan ends early and sets a flag, and whatever the plan yields after that is dropped. |
| How to avoid repeating rows | Buffering `LIMIT` rows needs an exact limit, which `DISTINCT` and `GROUP BY` lack. The last sort key does not separate ties. | The fallback skips the leading table's keys that were yielded. |
| When to switch | A fixed budget abandons a scan that is nearly done. | Half of the sort's estimated cost, plus its whole cost in proportion to the rows found. |
| If the sort is the estimated best | Sort at once, as before. | Try the ordered scan for 15% of the sort's cost. The newest rows are often the open ones, which no sample of 1,024 rows shows. |

Only the choices were built. Trying the scan made "mention autocomplete" take 0.14 ms instead of sorting 1,100 rows,
and costs "latest of a mid-sized customer" 0.56 ms on top of 2.1, because there it gives up too early.

The remaining hole is a fallback whose cost is underestimated, as in "feed with own posts" (276 rows estimated, 4,896
real). On paper, alternating between the plans with doubling budgets would still have left that at four times
PostgreSQL's time, so the estimate was fixed instead.

### Numeric keys and batched fetches

A fetch by key took about 1.1 us, of which 37% were three dependent cache misses in the row cache and the recent
table. "a tenant's bill from a covering index" fetched every row only because a key drops a numeric's scale.

Three nodes and PostgreSQL held `helpdesk`, and were measured alternately with literals. A cell has the median and
the range of seven samples of CPU milliseconds, on a shared machine at a load average of about 35.

| Query | Before | Numeric keys | And batched fetches | PostgreSQL |
|---|---|---|---|---|
| a tenant's bill, 12,032 entries | 16.6 (13.5-17.5) | 7.2 (5.0-7.6) | 6.8 (4.6-7.9) | 5.6 (4.0-6.7) |
| `max(memo)` of those charges | 12.8 (9.3-13.8) | 11.6 (9.4-14.1) | 8.8 (5.9-11.0) | 12.9 (8.7-15.3) |
| `max(memo)` of tenant 9's charges | 5.1 (4.2-5.6) | 5.2 (4.2-5.7) | 3.6 (2.8-3.8) | 8.0 (5.9-8.8) |
| `max(subject)` of tenant 20's tickets | 3.5 (2.7-3.7) | 3.1 (2.8-3.9) | 2.4 (1.8-2.9) | 6.8 (5.8-7.7) |
| a customer's recent parcels, on `carrier` | | 8.9 (7.9-9.7) | 8.9 (7.8-9.5) | 2.3 (1.9-2.7) |

- **Numeric keys gain 57%** on the bill. The key holds every significant digit, and the column declares the scale.
  `is_key_decodable()` is unchanged, because it also decides which columns a row stores, which is a disk format.
- **Batched fetches gain 23% to 32%** where every entry's row is fetched by key. After 64 such fetches in a row,
  the cursor reads 16 entries, prefetches their buckets and filter words, and then their cached rows. So a `LIMIT`
  reads at most 15 entries too many, and no row. Statements that may be certified do not read ahead. A second,
  uncertified cursor would have served them too, but reads each entry twice; it was not built.
- **The main job's statements pay a few instructions for both changes.** Under callgrind, a call of
  `Execution::next()` in `statement_benchmark` went from 1,634 to 1,645 for the read by key, from 3,060 to 3,075 for
  the latest events, and from 6,245 to 6,260 for the update. Three alternating timed runs showed no difference.
- **I expected these fetches to be slower than PostgreSQL's.** In the three `max` queries they were already as fast
  or faster, so the bill was slow because it fetched at all, where PostgreSQL did not.

### What is left

- **An index entry takes 0.11 us** against 0.03 in PostgreSQL's bitmap scan, which keeps "a customer's recent
  parcels" at 2.7 to 3.8. Its profile is flat: no function has 9% of the samples. Storage's iterators have about
  a quarter, and decoding the entry and hashing its key for the intersection have another quarter. Hashing the
  encoded key would save about a tenth, by that profile, and was not built. The rest needs an iterator that
  returns a block of entries per call.
- **Fetches from disk wait one after the other.** The batches above only prefetch into the CPU's cache. They also
  do nothing for a scan that rejects some entries, for index probes in a join, or in a recent table's tree.
- **An index cannot return a `numeric` without a declared precision,** because only the row has its scale.
- **Outliers of 10 to 39 moved between queries** in the first complete run of the script. I blamed the background
  sample, and added a warm-up; that left 10.8. Per-thread times then showed 0.5 to 0.6 s in the thread
  `storage-memory` during two of the five slow queries of the next run. "recall list" took 79 ms instead of about
  20 on one load of six, and its cause is unknown.

## Memory

Statistics and plan variants each had a fixed 32 MiB, which was an eighth of a 512 MiB node together. Each now has a pool
of 1/32 of the budget. Charging variants to the pool of prepared plans was rejected: one client with 20,000
statements would have made every other client plan each execution.
