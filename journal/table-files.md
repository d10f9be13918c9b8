# Table files instead of RocksDB

## Problem

With 16 million parcels, 192 million events and 1.2 GB of memory per node, five 8-core machines carried 54,200
of 60,000 writes a second. A node used 4.9 cores: 3.25 in saturated SQL loops and 0.85 for flushes and
compactions. A read that missed the page cache failed inside RocksDB, and was then repeated from the start,
after a timer or on another thread. We used RocksDB only for immutable files, and five classes worked around it.

Two replacements were built behind one interface: [RocksDB with a column family per table](rocksdb-per-table.md),
which commit 112584e holds, and [our own files](../docs/formats/table-files.md). Ours had to carry 1.25 times the
other's rate, or carry the peak where the other cannot.

## Result

Five separate 8-core virtual machines, full size. Single runs: 80 to 100 s at a fixed rate, and shorter ones for saturation.

| With a budget of 600 MB | 951e4d8 | Per-table RocksDB | Table files, first version |
|---|---|---|---|
| Loading parcels and events, MB/s | 34 and 48; nodes left the primary component 32 times | 57; three nodes were killed for memory during the events | 45 and 67; no outage |
| Offered 60,000/s | 54,200/s | Could not be loaded | Carried |
| Saturation | 50,000 to 54,000/s | | 115,500/s |
| Cores per node | 4.9 | | 2.8 to 3.2 |
| Of those, SQL | 3.25 | | 1.75 to 2.0 |
| Of those, flushes and merges | 0.85 | | 0.2 to 0.4 |
| Reads a second | 20,000 | | 17,700 |
| On disk, GB | 14.8 | 22 to 23, when the load failed | 10.1 |

The per-table RocksDB then finished its compactions without the memory cap, and was restarted under it.

| With a budget of 900 MB, on the same machines | Per-table RocksDB, fully compacted | Table files |
|---|---|---|
| Saturation | 95,300/s | 114,200/s |
| Write p99 at 60,000/s, ms | 157 | 70 |
| Cores per node | 4.1 | 2.9 |
| Reads a second; MB written a second, log included | 14,400; 93 | 16,000; 85 (from an earlier run) |

**The ratio of the rates is 1.20, which is below the 1.25 that we had set, and neither engine met the p99 of 50 ms.** The
RocksDB engines had been deleted by then, on the strength of the failed load. The table files stay because they load the
data within the cap, their memory degrades where the other's exceeds the budget, and their p99 is less than half. In
the first run, point reads were 12% of a node's samples, io_uring calls 6%, and flushes and merges 10%.

With five client machines instead of three, the table files saturated at 123,700/s, and had a p99 of 56 ms at 60,000/s.
The per-table RocksDB has no such figure. It was loaded again without a cap, with 52 retries after outages, and restarted under it;
within 20 s of the peak, three of its five nodes crashed at one instruction in a compaction thread. The cause was not examined.

## Storage alone, and after the loss of a site

One node's share of 60,000 writes a second ran for 300 s against storage alone on a virtual machine, with 30 million
parcels, 360 million events and 1 GB for storage. That is 21 GB on disk, the most that the machine held. It needed 1.26
reads per own write and wrote 3.9 bytes per byte of mutations, without a stall. An absent key took 5.9 µs of CPU, a parcel
59 µs and a scan 129 µs, with blocking reads; flushes and merges took 4.5 µs per write.

With two of five nodes killed, the other three carried the rate at a p99 of 200 to 400 ms. Their further connections
squeezed the caches, and so the filters: reads rose from 1.3 to over 2 per own write, which was the disks' limit. The
recent tables now shrink to a quarter in that state, which frees about 125 of 900 MB. That has not been measured on the cluster.

## Costs elsewhere

`tests/benchmarks/storage_costs.py`: one node with a budget of 512 MiB and an ample page cache. One run, with both builds
side by side on a busy machine. The builds also differ outside storage. Each cell is 951e4d8, then the table files.

| Workload | Writes, s | Flush and merge CPU, s | Written MB | On disk, MB | Read CPU, s |
|---|---|---|---|---|---|
| 3 million rows with UUID keys and five indexes | 99, 67 | 49, 27 | 3,037, 2,546 | 1,247, 654 | 3.7, 1.9 |
| 300,000 rows of 2 kB, each written twice | 40, 30 | 30, 10 | 7,314, 3,319 | 4,038, 893 | 3.9, 2.8 |
| 10,000 tables of 400 rows | 29, 30 | 9.3, 3.8 | 576, 431 | 197, 163 | 2.7, 1.7 |

RocksDB's space includes replaced files that await their gradual deletion; ours does not, because they are unlinked first.

## Decisions

**Extents instead of levels.** The manifest lists key ranges of files, not files. That one idea replaced four
mechanisms. `DROP` cuts a range, so there are no range tombstones. A merge step cuts its range out of its inputs, so
steps commit independently, run in parallel, need little space, and leave no state to recover. Giving a table its own
partition splits extents and copies nothing. A range of removed rows is merged alone, at a cost proportional to the
garbage. Fixed key-range shards with a stack of files each were rejected on paper: a flush of 15 MB over 200 shards
would write 200 files of 75 kB.

**The whole manifest, twice.** An edit log has valid prefixes, which is [how RocksDB lost every file](startup-validation.md).
With 8,000 files, about as many as 400 GB need, the manifest has 440 kB and a commit takes 7 to 11 ms of CPU, for a step
that writes 32 to 128 MB. Opening that store took 91 to 139 ms. The files were tiny and their inodes cached. [Edits came later](many-files.md).

**Filters in planes.** Ten bits for each of 224 million keys are 280 MB, and all caches together had 150 MB. A Bloom
filter cannot shrink once it is built, and paging it in costs the read that it was to prevent. A homogeneous Ribbon
filter is ten independent one-bit filters, so any number of them can be resident. It passes 0.101% of absent keys
with ten planes, and takes 36 ns per key to build. Compiling with `popcnt` and BMI did not speed that up.

**Planes go where probes find nothing.** The same number of planes for every file gave three times the reads (table
below). The parcels' base run holds every key that is asked for and needs no filter, while each small run is passed
by every read. The counters decay with the number of probes and not with time, so that an idle night forgets nothing.

**The fiber suspends inside the read.** Nothing is repeated, and iterators need not be restartable. The retry
timer and the guess whether a loop is busy went with RocksDB.

**The store has no thread.** `begin_merge_step()` and `complete_merge_step()` are separate calls, so a seeded test
interleaves them with flushes and discards on a simulated disk.

**Snapshots hold files.** So a merge keeps one version of a key and uses the latest expiry time. The price is that a
snapshot which outlives a merge of the base run keeps a second copy of that table.

**Conversion in place, by key range.** One thread converted 80 MB/s on the cluster, or 85 minutes for 400 GB. Four threads
took 4.3 and 4.6 s for 0.8 GB of narrow rows, where one took 11.0 and 13.5 s, alternating on a busy machine. Serving from
RocksDB during the conversion would have kept both engines in the program.

**No compression.** The files take 10 GB for 12 GB of rows. By their sizes, parcels are about five sixths of the flushed bytes, so packing
events into columns would hardly lower the writes. [It came later](compression.md), for the disk space.

## Each parameter by itself

`storage_benchmark --parcels 2000000 --events-per-parcel 12 --memory 40MB --page-cache 0 --writes 7e6`: an eighth of
the full size, with its proportions. One run each, on a memory file system, so only the counts mean anything.

| Change | Reads per own write | Bytes written per byte of mutations | MiB on disk at the end |
|---|---|---|---|
| None: upper runs up to 40% of the base, tiers grow 6 times | 1.81 | 5.1 | 1,468 |
| Equal planes for all filters | 5.36 | 5.2 | 1,447 |
| Upper runs up to 25% | 1.79 | 6.0 | 1,404 |
| Upper runs up to 50% | 1.91 | 4.4 | 1,538 |
| Tiers grow 4 times | 1.78 | 5.4 | 1,433 |
| 62 MB of memory, on a real disk | 1.53 | 4.7 | 1,369 |

50% writes less, but leaves no margin under a limit of 1.5 times the rows for data that prefix encoding cannot shrink.

Searching 24-byte copies of the extents' bounds, and counting the probes of only one read in eight, took an absent key
from 8.4 to 7.4 µs and a parcel from 13.4 to 12.1 µs in that benchmark, on a shared machine.

## Do the tests find bugs?

| Planted bug | Model test, 12 seeds | Cluster simulator, 1,500 seeds |
|---|---|---|
| No sync of a table file | Fails | Fails |
| No sync of the directory | Fails | Fails |
| No sync of the manifests | Fails | Fails |
| A merge step ignores a `DROP` that commits meanwhile | Fails | Passes; its steps do not overlap flushes |
| An expired row is dropped above an older version | Fails | Passes; its merges drop no expired rows |

The model test passed 400 other seeds, with and without faults. It caught one real bug: a shortcut in the merging
cursor kept its flag when the leading run ended, and returned a key twice.

## Shrinking the recent tables

The first rule shrank them only while the files' caches used more memory than the row cache. That depended on which had
shrunk first, and its test waited for ever in 3 of 40 runs. My guess was a race in the test; retrying there still failed 4 of 40.
The rule now compares the capacities, and 160 of 160 runs pass.

With the first rule, the loss of a site still gave a p99 of 210 to 1,570 ms per second and up to 34,000 reads a second, and
one node's peak resident size was 966 MB of a budget of 900. The second rule has not run on separate machines.
