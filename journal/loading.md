# Loading beside small writes

## Problem

400 GB must load in about an hour, so 100 MB/s, with a secondary index, while the p99 of 25,000 small
writes a second stays within 1.5 times. A staged commit sent 1 MiB per round trip, which is at most 50 MB/s
from west, and each of those steps was a burst that every small commit queued behind.

## Method

`tests/benchmarks/bulk_work.py` runs five nodes on the emulated network, beside `evening-sort` with one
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

## Sorted steps of index builds

A step of 4,096 entries passed each through the write buffer's tree, the conflict index and the applier. The last two are single threads that small commits share.

| Option | Verdict |
|---|---|
| Stage larger steps, and certify only their entries | Not built. Staging needs revalidation, which cannot see the removal of an absent entry |
| Certify the whole table | Not built. Comparing snapshots would read the table once per step |
| **Certify the rows of the step, and return to small steps after the first conflict** | Kept. It is an ordinary serializable transaction, and reuses the segments of `COPY` |

Such a step gives up where a staged commit would lock its ranges, so it never makes a writer wait.
`scan_speed.py --row-count 12000000 --memory-budget 3GiB --operations index`, alternating, on tmpfs at a load average of about 50:

| | Million rows a second | Processor seconds |
|---|---|---|
| `69fd303e` | 1.9 / 2.2 / 1.9 | 20.0 / 18.8 / 20.2 |
| Sorted steps | 3.2 / 3.1 / 3.1 | 14.4 / 15.1 / 15.3 |

Wrong guess: 7 million. In a profile an entry still cost 510 ns on the workers, which sort it twice, and 130 ns on the one thread that builds fragments, and those
phases do not overlap. Directly after a load, three single runs showed little or no gain; the load's flush is the suspected cause.

## Foreign keys, domains and expressions

Workers cannot record the locks that a reference needs, so the session checks the loaded table once at the end. That is proportional to the load only if the table was empty.
The events of the first 2 MiB are dropped, because they name the old storage. Rows with domains or routines are encoded by the session, and still sorted and stored by the batch.

Unique indexes at first did not use sorted steps. With them, an `INSERT ... ON CONFLICT DO NOTHING` 0.1 s into a build added a duplicate of the table's first row, and failed
the build, in 19 of 20 runs. A small first step had not prevented that.
That test assumed a time, and now waits until the first row is indexed, so unique indexes use sorted steps too. A row that no step has reached has never been protected.

## Ten times more data than memory

`scan_speed.py` now loads 35 million parcels (7.1 GB of text, with a random index) and 60 million events (3.3 GB) into one node with 8 processors, a budget of 1 GiB and a disk.
The earlier figures had used tmpfs and 3 GiB, and hid most of this. At 512 MiB on a busy machine, events loaded at 58 MB/s, and an index took 33 s for 40 million rows.

Elapsed times at a load average of 60 to 120 say little, so the table has processor seconds where it can. Each figure is one run, and only the last row was timed by itself.

| Cause | Change | Evidence |
|---|---|---|
| The workers' workspaces counted against the half of the pool that rows may take, so with a small budget every segment was spilled and synced | Workspaces have three eighths of their own, and segments shrink with the pool | Found by reading |
| One thread decoded, covered and encoded each put for the fragments | It copies a block of a run at once, and finds the cover's gaps by galloping | That thread: 146 to 43 ns per event |
| The merge encoded each put again, sorted all of them, and copied them again | It merges the sorted slices and copies once | Not separated |
| A batch was sorted only after the previous one had committed | It is sorted meanwhile, and only checked afterwards | Not separated |
| A timestamp took a sixth of the processor time | The form of dumps is read without tokens. Short ASCII fields skip the UTF-8 decoder | With the two above: 950 to 790 ns per event on the workers |
| One step that exceeded its size sent the rest of a build to small steps | It is repeated with an eighth | Found by reading |
| The flush thread was half busy, and otherwise waited for its writes and syncs | Up to four threads flush a staged commit, each a key range | Parcels 103 to 142 MB/s, events 147 to 204, an index 1.8 to 2.7 million rows a second |

Each part of a flush ends a file, and rows in key order are never rewritten. So parts are at least about a sixteenth of a memory table, and batches may now have 96 MiB.

| Other option | Verdict |
|---|---|
| Write one flush while the previous one syncs | Not built. The row cache and the manifest need them in order, also after a failure |
| Use reserved storage from the start, so that the first GiB overlaps its commit too | Not built. Every large `COPY` would lock its table. That GiB is still written twice, which matters less the larger the load is |
| Check a unique index only at the end, by counting its entries | Not built. A duplicate would overwrite an entry that writers rely on |

On an idle 32-core machine, with all changes; the host took 0.2, 10 and 14 processor seconds during the three runs:

| | Runs |
|---|---|
| Parcels, MB/s | 223 / 186 / 225 |
| Events, MB/s | 218 / 224 / 204 |
| Index, million rows a second | 4.1 / 4.1 / 3.9 |
| Unique index whose keys interleave with those of every earlier step | 1.0, one run |
| Backup of 4.9 GB, MB/s | 519 / 693 / 350 |
| Restore, MB/s | 579 / 609 / 500 |

On 8 million events, in one run each, sorted steps raised a unique build from 1.3 to 1.7 million rows a second. On 60 million it spends 3 µs per key on a point read through up to 20 runs. Probing their filters by the batch is the next step. A backup passes through one TLS thread of the node, which allows about 690 MB/s.

Wrong guess: that parsing and committing in turn was the main limit. The flush was.
