# Storage's processor time, disk bursts and memory

150,000 writes a second on five nodes and 32 cores leave 213 us per write for everything. Whatever
storage spends on a replica counts five times.

All figures were taken on a 32-core virtual machine that other builds and benchmarks kept at a load
of 30 to 95, where the same binary varies by a third from run to run. Variants therefore ran at the
same time, and compare only within one table. Slashes separate repetitions.

## The first profile

One node, `evening-sort` with 10 million parcels, row expiry and a 12 GiB budget, per write:

| Thread | User + system | Of which |
|---|---|---|
| SQL loops | 44 + 26 us | Point reads 12.5%, scans 11%; no other function above 2.3% |
| Compaction | 8.4 + 1.0 us | 0.6 to 0.95 us per row, whatever its size |
| Flush | 1.6 + 0.4 us | |
| Apply | 2.7 + 0.9 us | Cache misses in the tree, with batches of a few commits |

Compaction, times five, was as large as all of SQL's user time. Debian builds RocksDB with
assertions, and its cost per row is out of our reach, so the number of rows had to fall.

## Compaction

RocksDB's log showed two causes. Ten of sixteen compactions had the reason `BottommostFiles`: an
ingestion triggers a compaction while the snapshot from before it is still open, so the output keeps
its sequence numbers, and RocksDB writes it again to clear them. And 2.7 GB of data passed through
two levels below level 0.

`LevelZeroCompactor` now compacts only files that every snapshot sees, 6 to 10 at a time. Tables have
512 MiB instead of 256, and the base level 16 tables instead of 4.

`storage_benchmark DIRECTORY 8e6 150000 1875 2500000`, built with tables, files and lifetimes a quarter
of their size, so that three variants fit the disk:

| | Background us | Bytes written | Absent key us | Present key us | Scan us | Apply us |
|---|---|---|---|---|---|---|
| Before | 6.0 / 4.5 / 5.8 | 627 / 513 / 704 | 2.6 / 3.7 / 3.2 | 2.3 / 2.7 / 2.5 | 46 / 68 / 60 | 1.0 / 1.0 / 0.9 |
| New compaction | 4.5 / 4.7 / 4.4 | 470 / 465 / 513 | 3.6 / 4.7 / 5.6 | 2.6 / 2.8 / 3.2 | 40 / 52 / 68 | 1.2 / 1.0 / 1.0 |
| and the three filters | 4.7 / 4.3 / 4.0 | 466 / 450 / 468 | 0.6 / 0.6 / 0.6 | 1.9 / 2.0 / 2.1 | 32 / 36 / 36 | 1.4 / 1.2 / 1.0 |

In the second run the first variant's compactions were starved, and it ended with 0.9 GB of them not
done. I had predicted a factor of three from the number of rows; it is about 1.4, because a third of
the background time is the flush, and the first profile included the compactions left by the load.

The price: a restart replays up to twice as much, and a compaction needs up to 12 GiB of free space.
A node with 2.3 GB of rows on a 7.8 GB disk ran out of room for good, so tables are now also limited
to a 128th of the disk.

Not built: one stack of levels per table, which would stop rewriting the 10 million index entries
that hardly change, about a quarter of the remaining work. `CompactFiles` takes every older file of
level 0, so it would need a whole compaction picker of our own.

## Filters

The table above measures these three together, not one by one. Only the first affects scans.

- **Scans.** Each flushed file carries a Bloom filter of its keys' first columns, and
  `ReadOptions::table_filter` skips the others before an iterator exists. RocksDB's prefix filters
  would have been rebuilt for every row of every compaction.
- **Recent tables** have a filter, because most searches there find nothing.
- **The row cache** proved absence only for buckets that had never refused a row, and that share kept
  falling. A bucket now has a 64-bit filter of the rows that it refused. Expired rows had also stayed
  until their bucket was full, and so filled the cache.

In the node's profile, point reads fell from 12.5% to 6% of the SQL loops, and scans from 11% to 7%.

With a 256 MiB budget the row cache is nearly useless, and probing the partitioned filters of about
ten files was 26% of the SQL loops. Flushed files now have one whole filter, pinned. An index restart
interval of 8 made the searches of top-level indexes visible in that profile, so it is 4.

Larger data blocks, in the same benchmark, were not adopted. They save at most 0.4 us of background time,
and multiply the bytes of a cold point read:

| Block | Background us | Scan us |
|---|---|---|
| 4 KiB | 4.9 / 5.7 / 5.2 | 37 / 49 / 41 |
| 8 KiB | 4.8 / 5.4 / 5.0 | 39 / 48 / 38 |
| 16 KiB | 4.5 / 5.3 / 4.9 | 36 / 45 / 39 |

## The allocator

jemalloc with `thp:always` and without returning pages, one simultaneous pair on 3 million parcels:
SQL user time 38.2 to 34.0 us, page faults of the SQL loops 8,711 to 505 in 25 s, peak memory 2,076 to
2,357 MiB. An earlier trial on `storage_benchmark` alone had shown nothing; the gain is in sessions and
plans. Budgets under 2 GiB keep small pages.

## Cold connections

Outside storage, SQL's profile is flat: half a percent to two percent in each function that first
touches a part of the session, the fiber's stack or the transaction. With 2,040 connections per node,
these have left the caches between requests. A fiber now prefetches them when it starts, which overlaps
with `recv`, and when it resumes. SQL user time, in simultaneous pairs: 41.4 / 39.3 / 27.9 us before,
37.7 / 36.4 / 25.7 us after.

Wrong guess: unwinding for the 1% of resends would be several percent. `libgcc` is 0.5%.

`-O3` with ThinLTO gave no gain: SQL user time 29.5 / 36.2 / 36.6 us without, 35.5 / 36.0 / 35.3 us with.
The time goes to cache misses, not instructions. It was not adopted.

## Dropped tables and indexes

Every flush with a discarded range swept the whole row cache. With a `DROP INDEX` every 3 s on separate
machines, that took 3 s per flush and stalled the applier. Snapshots now keep hiding flushed ranges,
and another thread sweeps once a minute. That run was not repeated afterwards.

## Disk bursts

The log's syncs share the disk. Unlinking a 768 MiB file delayed one by 49 ms, truncating it by 8 MiB
at a time by 7.5 ms (one run each). Flushes, compactions, spills and deletions are now paced, each by
its own backlog; docs/formats/storage.md has the rates. The first version cleared deleted files in
30 s, which over five nodes still discarded 300 to 1,200 MB a second; it is 90 s now. Recycling table
files would avoid discards altogether, but a file may be linked into a checkpoint, and the disk would
stay at its peak use.

## Reads from disk

With data ten times the memory, the limit was not the disk but the hand-off to reader threads. A miss
now starts the read with `posix_fadvise`, and the fiber sleeps and retries. That costs an idle loop a
whole millisecond, so it is used only when four fibers miss at about the same time. One simultaneous
pair, 256 MiB budget, page cache dropped every second:

| | Writes per second | SQL loops | Reader threads |
|---|---|---|---|
| Reader threads | 6,750 | 113 us | 67 us |
| Retry on the loop | 10,625 | 118 us | 3 us |

On separate machines with 5.8 GB of rows and 530 MiB including the page cache, this and the whole filters
raised the capacity from 43,000 to 52,000 writes a second. Each transaction still read the disk 1.5
times, 11 KB each. Data blocks are now aligned to pages, which cut the bytes read per write from 9,754
to 5,770 in one local pair, at equal processor time. The padding is 3% for rows of 200 bytes, but
approaches 100% for rows just over 2 KiB. The last level's filters also went from 10 bits per key to 6;
that was not measured alone. Alignment silently turned off RocksDB's read-ahead, which expects one block
to start where the previous one ends, so table files now read ahead themselves. The next table predates
the alignment.

A scan of more than 256 rows used to wait for the disk on its event loop. It now reads ahead and
suspends. A cold scan of 400 MB, with `SELECT 1` on the same loop, alternately:

| | Forward s | Reverse s | `SELECT 1` median during the reverse scan, ms |
|---|---|---|---|
| Before | 3.4 / 4.3 / 4.2 | 10.8 / 18.8 / 29.2 | 6.3 / 10.2 / 15.9 |
| After | 2.5 / 2.7 / 5.0 | 2.5 / 3.5 / 7.0 | 0.8 / 1.1 / 3.5 |

The p99 of `SELECT 1` during the forward scan was 7 / 13 / 16 ms before and 6 / 25 / 36 ms after, at a
load of over 40, which is too noisy to show a gain or a loss.

## The memory budget

A 256 MiB node with 2,040 busy connections had 50 MiB of fiber stacks, 25 MiB of allocator metadata and
25 MiB of program, none of it in the plan. Storage's share now leaves out 64 MiB, jemalloc has 16
arenas, and five times a second the caches are cut to what the process has room for. The first version
of that purged the allocator whenever the process was over its limit, which is always at equilibrium,
and cost 2.3 us per write. Unused pages now count as free, and are purged only near the budget.

With 2,040 overloaded connections, the peak resident size of a 256 MiB node was 258 to 262 MiB with the
allocator's settings alone, and 242 MiB with all of this. On separate machines with 5.8 GB of rows, a
265 MiB budget gave 220 to 255 MiB, where a 280 MiB budget had given 300 to 365 MiB of anonymous memory.

## What remains

- Compaction looks up every block in the block cache under a shard's mutex, at a low priority. If it
  is preempted there, readers wait. This is from reading the profile, and was not observed.
- RocksDB opens every file at start, one per 64 MiB. A node with 17.7 GB and a cold page cache was
  synced 0.44 s after it started, so 400 GB takes at most 10 s, and less as far as that is fixed cost.
  With a finite `max_open_files` it would open them
  inside reads, where 7.8 appears to tolerate a failed read of a file's properties; not tried.

## Table scans over the table files

Scans of 10 million rows took 1.6 to 3.7 times PostgreSQL's CPU with RocksDB. With the
[table files](table-files.md), the same six queries of `compare_queries.py` take 0.7 to 1.2 times, as medians
of three on a busy machine. The engine accounts for nearly all of that.

A profile then showed each row being searched among the discarded ranges, of which every large commit leaves
one for a minute. I had removed the test for an overlap when expiry moved into the same iterator. Restoring
it, and passing rows straight through an exhausted recent table, changed `count(*)` over 2 million rows from
330 to 307 ms and `top 10` from 389 to 451 ms. That is within the noise of this machine.
