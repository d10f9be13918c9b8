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
| Not waiting for a table's lock when no row needs one | A schema change that arrives first would again give the block 40001 |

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
