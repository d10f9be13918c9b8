# Standard workloads beside PostgreSQL

## Problem

The server had been tuned only on `evening-sort`. The aim was twice the saturation of PostgreSQL with quorum commit on pgbench,
sysbench and `tpcc`, on the same network. At equal isolation levels that was missed. Only [replay](replay.md) exceeds it.

## Method

`compare_workloads.py` spreads TLS clients evenly over the five nodes' sites. PostgreSQL's readers use the standby at their site.

- The first version added the rates that the five pgbench processes print. Under contention each takes several more seconds to finish its
  queued transactions, so the same server gave 170 or 499 a second. Rates now come from one window that all processes share.
- It also compared each system at its default level, which made `SERIALIZABLE` look six times slower on sysbench. PostgreSQL loses as much at that level.

## Results

Transactions a second. sysbench ran once for 3 s on an idle 32-core machine, with ten tables and before the changes below. The others ran for 3 to 8 s
on 12 processors of a busy one.

| Workload | Clients | PostgreSQL, `READ COMMITTED` | Quorate | PostgreSQL, `SERIALIZABLE` | Quorate | With replay |
|---|---|---|---|---|---|---|
| sysbench, read-only | 500 | 9,802 | | | 11,371 | |
| sysbench, read-write | 500 | 5,301 | 5,429 | 347 | 252 | 223 |
| The same with uniform keys | 500 | 5,455 | 5,781 | 2,691 | 4,316 | 4,309 |
| pgbench, prepared, scale 10 | 5 | 116 / 134 / 130 | 58 / 61 / 60 | 52 / 54 / 48 | 200 / 197 / 207 | 285 / 291 / 291 |
| The same | 100 | 270 / 262 / 236 | 265 / 269 / 259 | 372 / 473 / 478 | 274 / 291 / 337 | 3,021 / 4,595 / 3,688 |
| pgbench, simple | 100 | 277 | 274 | 383 | 361 | 3,780 |
| pgbench, extended | 100 | 257 | 253 | 432 | 315 | 3,895 |
| pgbench `-S`, simple, in thousands | 100 | 109 / 99 / 105 | | | 177 / 173 / 164 | |
| The same, extended | 100 | 99 / 94 / 107 | | | 162 / 156 / 165 | |
| The same, prepared | 100 | 166 / 161 / 189 | | | 155 / 162 / 175 | |
| [A lock, then counters](local-replay.md) | 100 | 198 | 195 | 290 | 199 | 2,262 |
| Counters, then a lock | 100 | 54 | 52 | 160 | 139 | 2,562 |
| `tpcc`, three warehouses | 30 | 54 / 50 / 58 | 43 / 43 / 46 | 218 / 214 / 240 | 184 / 181 / 182 | 394 / 391 / 418 |

pgbench's sums were checked after every run. These runs of `tpcc` skipped its check, which had passed in an earlier run of each column. sysbench has none.

## What limits each

**Short statements** cost both systems and their clients about [the same in the kernel and in TLS](origin-floor.md). Quorate's p99 is
lower there: 187 against 894 ms for sysbench at `READ COMMITTED`.

**A contended row** takes one commit per round trip without replay. Its turns go to all sites here, and so last 12 to 20 ms plus the batch intervals.
At `SERIALIZABLE`, PostgreSQL gives nearly all turns to its primary's site: the other three fifths of the `tpcc` clients got 2% of its transactions, and 57% of Quorate's.

**`READ COMMITTED` with few clients** is the worst ratio. Each write waits for a quorum's grant, so four round trips allow five
clients 96 transactions a second. 8ca1328 did 76 / 78 / 78. Since 69157d7, the insert into a table without a key waits too, for the lock that makes a schema change wait
for the block. That gave 56 / 58 / 61 beside it, and 239 / 193 / 249 instead of 429 / 308 / 443 with 100 clients, because the branch stays locked meanwhile.

| Option, not built | Why not |
|---|---|
| The sequencer answers a lock request before a quorum has logged it; about 180 a second | A deposed sequencer could answer, so a write might miss an acknowledged commit |
| A node keeps the table's lock for 100 ms after a commit, for its next inserts | `LOCK TABLE NOWAIT` would fail although no block is open |

A block that already holds locks now requests such a table's lock without waiting. The price is a 40001 if a schema change has asked first, and the block's
node has not yet heard of it.

## Retries at SERIALIZABLE

`tpcc` had the worst ratio under load. An order only reads its warehouse, which payments update, but its retry locked that row exclusively.
And in pgbench a quarter of the branches were unlocked at any time, while the first retry in their queue could be waiting for its teller.

Three clusters ran at the same time, with two warehouses or tables and 30 clients:

| | `tpcc` | Worst p99 | sysbench, read-write |
|---|---|---|---|
| Exclusive locks in arrival order | 92 / 75 / 81 | 1,212 ms | 70 / 67 / 61 |
| Rows that were only read are shared | 100 / 95 / 100 | 999 ms | 73 / 63 / 60 |
| And a retry whose rows are free passes waiting retries | 123 / 110 / 112 | 999 ms | 73 / 65 / 56 |

Passing alone was first rejected. With 100 clients it took pgbench from 266 / 279 / 246 to 273 / 306 / 241, and the locks with counters from
183 / 160 / 157 to 194 / 180 / 188. With shared locks it also gathers the readers into one turn. A request is passed at most eight times. An attempt can be
aborted before it writes, so from the fourth loss on nothing is shared. sysbench gains nothing, because its retries draw new keys.

## Rooflines

A holder has its row from the grant's ordering until its commit is ordered: one round trip, or 13.6 ms on average over these sites, and about 18 ms with batching and
the client's statements. Each lock request in between adds as much.

| Workload | Turns per transaction | Limit a second at 13.6 and 18 ms | Twice PostgreSQL |
|---|---|---|---|
| pgbench, ten branches, `READ COMMITTED` | One; two while the insert waited | 735 and 555 | 525 |
| The same, `SERIALIZABLE` | One | 735 and 555 | 1,060, so only replay can reach it |
| `tpcc`, three warehouses, `SERIALIZABLE` | 0.43 for payments, and the orders' shared turns | Below 513 and 388 | 450 |

At `READ COMMITTED`, an order of `tpcc` holds its district for about 23 round trips, and PostgreSQL's for 35 of 8.8 ms. Those are equal, and nothing below changes them.

## Wasted turns

- A retry locked the rows that had changed, so it could hold its branch and lose on its teller. It now locks all existing rows that it wrote, up to 16.
- A retry passed waiting ones only at a release, and not when it arrived at a free row.
- sysbench's retries locked the rows of transactions that they no longer were. Without any lock before the fourth loss it did 99 / 92 / 90 a second beside 62 / 56 / 57.
  Now a loss on a key that the previous attempt did not certify starts a new history, since no lock could have prevented it.

The first two together took pgbench from 280 / 291 / 241 to 336 / 414 / 301 on an overloaded machine; they were not measured apart. Allowing 64 passes gave
330 / 454 / 356, and batch intervals of 0.1 ms on top of that 359 / 421 / 300. Neither is clear of the noise, and neither was kept.

All changes, in runs of 4 to 5 s, with the clusters at the same time on 14 processors:

| Workload | Before | After | PostgreSQL |
|---|---|---|---|
| pgbench, prepared, 100 clients, `READ COMMITTED` | 285 / 260 / 281 | 541 / 529 / 523 | 272 / 265 / 249 |
| The same, `SERIALIZABLE` | 355 / 353 / 353 | 542 / 554 / 532 | 515 / 428 / 536 |
| sysbench, read-write, two tables, 30 clients, `SERIALIZABLE` | 66 / 73 / 63 | 83 / 88 / 84 | |
| `tpcc`, two warehouses, 30 clients, `SERIALIZABLE` | 140 / 138 / 140 | 148 / 147 / 147 | |
| pgbench, simple, 100 clients, `READ COMMITTED` | | 420 / 461 / 432 | 279 / 276 / 290 |
| The same, extended | | 471 / 492 / 498 | 291 / 294 / 290 |

The last two rows are from a later run. Beside it, a lock and then counters did 161 / 176 / 167 blocks a second with 100 clients, and 2,131 / 2,152 / 2,268 with replay. In the
other order they did 134 / 141 / 140 and 2,231 / 2,467 / 2,448. The first figures are below the earlier 199, but the old code did not run beside them.
