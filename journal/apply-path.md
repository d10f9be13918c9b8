# Applying commits: RocksDB's memtable against our own table of recent versions

Every node applies every commit, so a microsecond here costs five on a five-node machine, and the
single applier thread bounds both throughput and catch-up.

All figures come from `build/test/storage_benchmark`: 10 million parcels of 200 bytes, then
write-sets of one parcel update (Zipf 0.6) and one event insert, 64 per `apply()`, with a thread
reading beside them and a 4 GiB budget. CPU is per write-set or per read. The machine is a 32-core
AMD EPYC virtual machine that ran compilers and other benchmarks throughout (load 9 to 21), which
moves every figure by up to 2x. Variants therefore ran at the same time, and compare only within one
table.

## Options

1. **RocksDB's memtable**, one write batch per `apply()`, no write-ahead log, with a whole-key filter.
   Commit 4b1380d holds it (`QUORATE_USE_MEMTABLE=1`).
2. **A B+tree of recent versions**, written as one sorted file and ingested. Chosen.
3. The same tree as a RocksDB `MemTableRep`, which would have kept RocksDB's snapshots and flushes.
   Not built: its `Get` and `GetIterator` need `LookupKey` and `Arena`, which the public headers only
   declare.

4 million write-sets, unthrottled, three simultaneous pairs:

| | Memtable | Recent table |
|---|---|---|
| Applier CPU | 18.0 / 17.5 / 8.7 us | 0.98 / 1.25 / 0.84 us |
| Write-sets per second | 54,000 / 55,000 / 110,000 | 684,000 / 376,000 / 852,000 |
| Flush and compaction CPU | 11.1 / 11.1 / 6.7 us | 4.5 / 7.2 / 3.8 us |
| Read of an absent key | 3.5 / 3.2 / 1.7 us | 4.6 / 7.5 / 2.9 us |
| Read of a parcel | 21.7 / 21.9 / 12.4 us | 20.5 / 31.3 / 13.5 us |
| Short prefix scan | 44 / 41 / 24 us | 32 / 58 / 20 us |

The memtable on one thread does not reach the evening peak. The recent table's absent reads are
slower, because the tree has no filter and because, applying ten times as fast, it had more files in
level 0. One thread at 1 us leaves no reason to apply in parallel.

## What makes the tree fast

The cost is cache and TLB misses, several hundred nanoseconds each under nested paging.

- A node holds 15 bytes of each key inline, so most searches never touch a row.
- Insertions go in groups of 16 that first descend together, prefetching.
- Readers take no lock and write nothing shared; they validate node versions.
- The first version mapped fresh memory for each table: 2.0 to 2.6 us per write-set, with page
  clearing on top of the profile. Reusing a flushed table's memory: 1.3 us.
- Wrong guess: allocating nodes in chunks, apart from the rows, would save TLB misses. Before 1.25 to
  1.31 us, after 1.25 to 1.29 us.

## Old snapshots

Only the newest version of a key is flushed, so an open snapshot keeps its tables alive, and 1,200
clerks who think for a minute would keep every table of that minute. Writing older versions to side
files would have needed a second format and a way to move open cursors. Instead, a table that stays
referenced beyond the budget is written to an unnamed file and mapped back at the same address.
Readers do not notice, and the kernel can evict it.

## Reads

A parcel read that misses the recent tables is a chain of cache misses in RocksDB: a filter per sorted
run, an index search, block-cache look-ups, a 4 KiB `pread` and its checksum. No single one is over
15% of the profile. Debian's RocksDB 7.8.3 is also built with assertions and test hooks
(`SyncPoint::Data::Process` shows in profiles).

| At 200,000/s | Absent | Parcel | Scan | Background |
|---|---|---|---|---|
| 4 KiB index and filter partitions | 11.7 | 32.8 | 61 | 5.2 |
| 64 KiB partitions (chosen) | 8.3 | 30.1 | 60 | 4.9 |
| and static linking (chosen) | 6.6 | 24.1 | 47 | 4.9 |
| and 8 KiB blocks, index restart interval 8 | 7.3 | 25.8 | 42 | 5.0 |
| and instead 8 files in level 0, larger base level | 8.0 | 27.0 | 62 | 5.1 |
| Static, unpartitioned and pinned | 4.5 | 23.0 | 52 | 5.2 |

Pinning is fastest, but its memory grows with the data. Also tried, without a gain outside the
noise: transparent huge pages for jemalloc, hash indexes in data blocks, and a block cache of a tenth
the size (20.0 against 22.1 us). Memory-mapped reads gave 13.8 against 22.1 us once and 29.8 against
24.3 us another time, and turn I/O errors into signals.

## The row cache

I first judged a row cache not worth its code, at a guessed 2% of all CPU. A profile of a node under
`evening-sort` then showed 18% in RocksDB's `Get`. Its block cache and its own row cache are keyed by
file, and compaction replaces the parcels' files every minute or so. Ours is keyed by row, and each
flush writes through it. One comparison makes it safe for snapshots: it answers only readers at or
after the last flush that it has begun, and those have already looked in that flush's table.

A bucket that has never had to refuse or evict a row also proves that a key is absent, which is the
event insert's uniqueness check. That gain fades, bucket by bucket, as the data outgrows the cache; at
400 GB it is zero, and only the hits on busy parcels remain.

| At 150,000/s, 12 GB budget, one simultaneous pair | Absent | Parcel | Background |
|---|---|---|---|
| Block cache only | 4.5 us | 19.0 us | 5.0 us |
| Half of it as row cache | 1.4 us | 2.3 us | 4.4 us |

With the row cache, the block cache serves scans and metadata. Letting it fill gigabytes cost readers
a page fault per block, so it now grows with the data instead. Together with the changes below, that
moved absent reads from 2.8 to 2.2 us and left the others within noise.

## Compaction

An editing slip left universal compaction switched on from commit 4b1380d until a node's RocksDB log
showed it. The memtable comparison, the row cache's figures and the next table were all measured with
it. Compared directly, over 15 million write-sets at 250,000/s, in one simultaneous pair:

| | Background CPU | Bytes written | Scan | Final size |
|---|---|---|---|---|
| Universal | 7.0 us | 828 | 58 us | 4,243 MiB |
| Leveled (chosen) | 7.2 us | 752 | 64 us | 3,711 MiB |

They cost the same, and universal compaction would at times rewrite all 400 GB at once, needing
twice the space.

With universal compaction, 20 million write-sets and four variants at once on an overloaded machine:

| Files in level 0, base level | Background CPU | Bytes written | Scan |
|---|---|---|---|
| 4, 1 GiB (kept) | 5.8 us | 705 | 48 us |
| 8, 2 GiB | 4.7 us | 511 | 74 us |
| 8, 2 GiB, 16 KiB blocks | 4.5 us | 515 | 60 us |
| 12, 8 GiB | 5.3 us | 566 | 102 us |

What five replicas save in compaction, the origin loses in reads, so nothing changed. The same sweep
has not been repeated for leveled compaction. Alone, and with
the row cache, storage takes 490,000 write-sets per second; the flush thread is the limit.

Replicas hold the same data, so they would all flush and compact at the same moment. Each now picks
its flush points at random, compacts with at most two threads per job, and runs flushes and
compactions at a lower priority. The flush thread also takes the next table's page faults in advance.
These four changes are from reasoning; their effect on the p99 was not measured separately.

## Reads that wait

SQL runs on event loops, so a read from disk would delay every connection of its loop. RocksDB's
`kBlockCacheTier` would also refuse the far more common page-cache hits. Table files are therefore
read with `RWF_NOWAIT`; on a miss the fiber suspends and a pool thread repeats the read. Suspending
inside RocksDB is not an option: `Get` holds a thread-local reference. RocksDB 7.8 can hide a read
error from an iterator's status, so a flag set by the file decides whether a result counts. The same
path takes over scans that skip more than 1,000 removed or expired rows.

The first version let the pool thread write into the caller's buffer, which SQL shares between the
fibers of a thread. Reading the caller found that before any test did.
