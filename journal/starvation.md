# Starvation of transactions opened with BEGIN

Reservations have since been replaced by implicit locks; see [locks.md](locks.md).

## Problem

In `evening-sort` at 60,000 a second, 10 of 900,000 reroutes lost every attempt for 10 s, although
reservations ([hot-rows.md](hot-rows.md)) had passed their tests. By arithmetic they should not have:
the busiest parcel gets 37 scans a second, so an attempt of 30 ms wins one time in three.

The same 40 scans a second on one parcel need only 600 parcels at 1,200 writes a second:

    tests/benchmarks/measure.py peak --parcels 600 --rate 1200 --duration 30 --retention 8 --connections 500

Old and new ran at the same time on a machine with a load of 40 to 60 from other work. That lengthens
every wait and so every conflict window; compare within a pair only.

## Two causes

**The retry used another connection.** Losses were counted per connection, and the benchmark, like any
client with a pool, retries on the next idle one. No count ever reached four. This was the first guess,
from reading the code, and it was the smaller cause.

**Expiry is a writer that cannot be reserved.** A reroute reads all events of its parcel. Those expire as
fast as they arrive, and each expiry is a conflict. That doubles the rate in the exponent, and the
verdict had no key, so it did not count as a loss either.

| Pair | Version | Reroute aborts | Reroute p99 | Longest reroute | Scan p99 |
|---|---|---|---|---|---|
| 600 parcels, expiry | before | 1,884 | 725 ms | 9.9 s | 127 ms |
| | both fixes | 676 | 375 ms | 1.06 s | 133 ms |
| The same again | before | 2,526 | 2,310 ms | 4 never committed | 167 ms |
| | both fixes | 820 | 602 ms | 1.32 s | 182 ms |
| 600 parcels, no expiry | before | 488 | 367 ms | 0.89 s | 164 ms |
| | retries recognized | 526 | 412 ms | 0.92 s | 205 ms |
| 100 parcels, no expiry | before | 3,004 | 3,162 ms | 8.9 s | 120 ms |
| | retries recognized | 1,132 | 483 ms | 1.25 s | 121 ms |

So rounding alone accounts for the gain at the real rate per parcel, and recognizing retries for the
gain at twice that rate. Scan p99 was 1 to 41 ms higher in each pair. In this reproduction the
busiest parcel is 3 to 7% of all scans, so its reservations do reach the p99; in the real job it is
0.06%.

## Recognizing a retry

| Option | Why not |
|---|---|
| Count losses per key, and let every transaction of the node use the reservation | Short local transactions would take a long one's turn forever |
| Fingerprint the statements or the written keys | A retry reads newer values, and so writes other index keys |
| Ask clients to retry on one connection | Pools do not offer that |
| **Keep the loser's history on the node until a later transaction of the same key, and at least half the length, commits** | Chosen |

A wrong match only gives the turn to an equal competitor. A loss on a phantom now reserves the scanned
range. A range can be a table, so a node ends such a reservation once 32 commits wait for it.

## Expiry

| Option | Why not |
|---|---|
| Do not certify expiry | A transaction could act on a lease that a reader has already seen expire |
| Stop the log's clock during a reservation | Puts reservations into the sequencer, and one client delays every table's expiry |
| Let the retry read at a future time | The commit must still land between two deadlines |
| **Round deadlines up to a multiple of `ttl` / 50, at most 10 s** | Chosen. Rows expire in groups, and nothing expires in between |

## Which locks, and when

Nine applications ran as pgbench scripts with 500 clients and default settings, on five nodes with the
emulated network. All of it shared one machine with 8 processors, which limits the faster ones. Runs took 8
to 14 s, and repeated runs differ by about 10%. Each cell has transactions per second and the p99 in seconds.

| Policy | Reads a hot row, inserts elsewhere | sysbench, skewed | TPC-B, 10 branches | TPC-C new-order, 20 warehouses |
|---|---|---|---|---|
| PostgreSQL 15 with quorum commit, `READ COMMITTED` | 815; 9.4 | 2,213; 0.5 | 282; 9.1 | 328; 0.4 |
| Before: lock the lost keys exclusively, after two losses or behind a queue | 3,438; 1.7 | 919; 2.9 | 290; 2.6 | 576; 1.2 |
| Keys that were only read are shared (de65432) | 7,098; 0.23 | 1,014; 2.6 | 284; 2.4 | 604; 1.5 |
| No rule for a queue, and all written keys too | 7,120; 0.41 | 1,240; 2.6 | 433; 2.8 | 551; 1.0 |
| All used keys, after two losses | 6,541; 0.35 | 1,364; 1.3 | 406; 2.6 | 572; 1.2 |
| All used keys, after five losses | 6,942; 0.21 | 1,690; 1.5 | 432; 2.1 | 570; 1.0 |
| **All used keys, after two losses on one row or four on any** | 7,435; 0.35 | 2,086; 1.2 | 434; 2.4 | |

The last row is from a later build. Three runs of 440deb6 had 1,754, 1,845 and 1,584 for sysbench, and eight
shorter ones on new clusters had 1,296 to 1,477. No transaction failed, and the chosen policy needed at most five attempts.

- **A partial lock wastes a turn.** The retry can wait for its branch, and then lose on its teller.
- **Locking after one loss behind a queue** looked free, because such an attempt cannot win. But a queue of
  requests for several keys leaves rows idle, and attempts without a lock use those gaps.
- **Five losses** were as good or better everywhere, but many clients give up after three attempts.
- **Two requests, one per mode,** were not built: the granted half would stop writers while the other waits.
  One request now has both modes.
- **With replay,** shared locks on the warehouse cut TPC-C from 2,227 to 1,650, because they stopped the
  replayed payments. Such a block now locks only its writes until the fourth loss, and reaches 1,944.

At first the shared locks raised the most attempts from 8 to 12. I suspected that retries took each other's
histories, and fixed that, without an effect. The cause was a lock that expired while its holder's commit
waited for another, which counted as a stall and cleared the history.

With replay, TPC-B ran 11,237 a second, transfers between Zipf-distributed accounts 11,542 (PostgreSQL: 95),
and an upsert of a counter 14,719 (559). Reservations with `FOR UPDATE` ran about 680 either way (350).

One case stays slow with replay: a block that reads a hot row and then waits for `FOR UPDATE` on another.
The first row has changed by then, so the block gets 40001 although a replay would repair it. TPC-C in that
form runs 701 new-orders a second, 282 by default, and 324 on PostgreSQL. Letting the snapshot advance would
show the client a state that never existed, so it was not built.

## What remains

The 1.1% of reroutes that abort once are real conflicts, which P2 requires. A retry on another node is
not recognized. Under overload an attempt takes seconds, so four losses can outlast a client's timeout:
see [overload.md](overload.md).
