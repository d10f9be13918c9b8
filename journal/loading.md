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

## Sorted segments instead of a tree

`tests/benchmarks/load_speed.py` loads one node with a budget of 3 GiB, on tmpfs and 12 processors of a machine with a load average of 30 to 110. Parcels have 203 bytes and a random secondary index; events have 53. Each figure is one run.

| MB/s of text | Row by row | Segments | Also with compression, and a flush on two threads |
|---|---|---|---|
| 609 MB of parcels, one `COPY` | 27 | 176 | 209 / 163 |
| 426 MB of events, one `COPY` | 22 | 146 | 145 / 146 |
| 609 MB of parcels, 12 statements on 4 connections | 88 | 140 | 130 / 151 |
| 2,034 MB of parcels, one `COPY` | Refused | 135 | 147 / 161 |

Row by row, the SQL thread took 15.5 of 23 s and building fragments 5.5 s. Everything after the origin took under 6 processor seconds. So the staged commit stayed, and only its input changed.

| Option | Verdict |
|---|---|
| Parse on workers, and insert into the tree on the session | Not built. By estimate, the tree alone allows 150 MB/s, and keeps an SQL loop busy |
| Each worker commits its own transaction to hidden storage | Not built. Every large `COPY` would have to lock the table, and batches with a random index revalidate each other |
| **Workers encode and sort 2 MiB each. The segments are merged by key range, and join the write buffer as one run** | Kept. It needs no lock and no new format. Duplicates are adjacent after the merge |

A worker that meets any error leaves its chunk to the session, which encodes it again. So workers need neither privileges nor the session's functions, and the error is the serial one.

Concurrent statements are slower than one because their secondary indexes overlap, so each commit checks the others' fragments. One statement encodes and commits in turn. Sending fragments during the parse would overlap those phases, and was not built.

## Beyond 1 GiB

| Option | Verdict |
|---|---|
| A staged commit of any size | Not built. Its entry grows by 1/128 of the data, and the flush after it would hold up all others |
| Write into the table's own range, and hide it with a marker | Not built. Every scan, the cache of empty ranges and index builds would have to respect the marker, and a writer after a lost lock would be hidden too |
| **Batches go to reserved storage, and the commit changes the descriptor** | Kept. Readers need nothing new |

The switch happens only where the transaction would have failed, so no `COPY` that worked before takes a lock. Three first versions were wrong:

- The advisory lock had the reservation's own key, and so blocked the commit that wrote it.
- A transaction that had created the table kept its own catalog header, which lacked the reservation. The next `CREATE TABLE` received the loaded rows' storage.
- The lock that keeps other schema changes from undoing a finished load also blocked the reservation of the same transaction's second load.
