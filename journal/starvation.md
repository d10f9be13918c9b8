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

## What remains

The 1.1% of reroutes that abort once are real conflicts, which P2 requires. A retry on another node is
not recognized. Under overload an attempt takes seconds, so four losses can outlast a client's timeout:
see [overload.md](overload.md).
