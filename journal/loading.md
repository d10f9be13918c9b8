# Loading beside small writes

## Problem

400 GB must load in about an hour, so 100 MB/s, with a secondary index, while the p99 of 25,000 small
writes a second stays within 1.5 times. A staged commit sent 1 MiB per round trip, which is at most 50 MB/s
from west, and each of those steps was a burst that every small commit queued behind.

## Method

`tests/unit/benchmarks/bulk_work.py` runs five nodes on the emulated network, beside `evening-sort` with one
million parcels and 2,000 connections. Rows have 200 bytes and one index with random keys. The runs below
used an idle 32-core machine, the table-file engine, a budget of 4 GiB, and tmpfs, because five nodes would
otherwise share one disk. Each is a single run of 1,000 to 1,200 MB. The p99 is that of the median second,
and was 24 to 25 ms before each. Every node was synced in every sample.

## The first pipeline

It sent steps of 256 KiB, up to 16 undecided, within a window that aims for 8 ms of queueing delay.

| Work | MB/s | p99, ms | Worst second |
|---|---|---|---|
| `COPY`, 3 connections, 100 MB each | 56 | 46 | 83 |
| The same with a target of 100 ms, so that the window stays open | 67 | 98 | 668 |
| The same with steps of 96 KiB | 64 | 33 | 52 |
| The same with huge pages for the write buffer | 79 | 43 | 77 |
| The same on the one disk | 52 | 60 | 410 |
| `COPY`, 5 connections, 10 MB each | 78 | 60 | 79 |
| `COPY`, 8 connections, 1 MB each, which is not staged | 79 | 84 | 98 |
| `UPDATE`, likewise | 106 | 68 | 85 |
| `INSERT` of 500,000 narrow rows, 3 connections; 60 million rows in 52 s | 23 | 168 | 305 |
| `CREATE INDEX` on 5 million rows, in 8 s | | 31 | 33 |
| 12 table scans, in 4 s | | 24 | 26 |

- The delay-based window halves the p99, for a sixth of the rate.
- The size of a step matters more than the rate. Steps are now 64 KiB, up to 64 undecided, and the target
  is 5 ms.
- Wrong guess: that 8 MiB are few enough for the applier to copy into the recent table. They can be half a
  million rows, and all commits wait for those. The limit is now 25,000 rows. A larger commit stays a layer,
  where each look-up scanned a block of 32 KiB, so blocks now get a Bloom filter when they are first read.
- Huge pages were not adopted. One run cannot tell their gain from noise, and their faults stall an event loop.
- The sequencer's transport thread was 65 to 89% busy in the loads and updates above, which puts the limit near
  110 MB/s. In a profile, compression took a third of it and encryption a quarter.
- A transaction below 2 MiB is one entry, which is certified, sent and applied in one piece. Staging it would
  send a cover of its keys that is nearly as large as its rows, so it remains the worst case for latency.

## The origin

Processor seconds for 300 MB on one node, in two simultaneous pairs on a machine with a load of 70, which
inflates all of them. The three changes were measured together, but the last affects only the flush thread.

| Thread | Before | After | Change |
|---|---|---|---|
| SQL | 8.9, 8.8 | 7.1, 7.3 | A B-tree with 16 bytes of each key inline, instead of a red-black tree; `COPY` scans 16 bytes at a time |
| Building fragments | 2.4, 2.5 | 1.7, 1.8 | The same tree, with prefetching |
| Flush | 3.9, 4.8 | 3.8, 4.0 | Staged rows reach the row cache in groups |

Wrong guess: that the B-tree would remove most of the search. Random index keys still miss the cache, and
finding their position remains the largest cost. Sorting blind writes in batches would avoid it, and was not
built, because more connections and nodes share that work, unlike the sequencer's.
