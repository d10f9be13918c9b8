# Dividing the memory when it is a tenth of the data

## Problem

At full size a node has 1.2 GB. The default budget was half of that, storage got 322 MB of it, and its
caches 154 MB. Indexes and filters needed nearly all of those, so the row cache was almost empty. The
process peaked at 415 to 470 MB, and direct I/O left the page cache's half unused.

## Measurements

`storage_benchmark --parcels 2000000 --events-per-parcel 12 --writes 4e6`, an eighth of the full size.
Each row is one run, three at a time on a busy machine whose disk stalled them. The counts are therefore
more reliable than the times.

| | Storage memory | Recent table | Tables planned | Reads per own write | Bytes written per byte of log | Flush and merge, us per write |
|---|---|---|---|---|---|---|
| Budget of a half | 42 MiB | 1/10 | 4 | 1.648 | 4.5 | 7.0 |
| Three quarters | 64 MiB | 1/10 | 4 | 1.381 | 5.2 | 6.7 |
| The same with the earlier eviction | 64 MiB | 1/10 | 4 | 1.403 | 5.2 | 6.8 |
| Smaller tables | 64 MiB | 1/20 | 4 | 1.359 | 5.5 | 8.6 |
| Larger caches | 64 MiB | 1/10 | 2 | 1.331 | 5.2 | 6.8 |
| **Larger tables** | 64 MiB | 1/6 | 2 | 1.367 | 3.7 | 4.8 |

- **The budget matters most,** because filters that lack bits turn the insert's absent key into a read:
  that look-up took 21 us at 42 MiB and 8 us at 64 MiB. The default is now three quarters.
- **Two tables are enough to plan for.** In the steady state one fills while the other is flushed and
  recycled. For a backlog or an old snapshot the caches shrink, as they do for any other use of memory.
- **The freed memory goes to the tables.** A node merges five writes for each that it reads for. Against
  larger caches, larger tables save 5 x 2.0 us and cost 0.036 reads, about 2 us.

## Eviction

A row could replace only a row of its own bucket. Buckets are sized for a cache that has all the memory,
so once filters had taken most of it, most buckets were empty and their keys could not be cached. Shrinking
emptied whole buckets, hot rows included. Eviction is now one clock over all buckets with a use count up
to 7. Writes count too: a node sees five times as many of them as reads, on the same keys.

I expected 7% fewer reads and measured 1.6%. With Zipf 0.6 even a perfect cache of 1% of the parcels
answers only 16% of the reads, so no policy can gain much here.

## The apply path

It took 0.9 to 1.0 us per write-set of two rows in every run, and 0.10 of a core at 60,000 a second in a
cluster, of about 3 cores per node. It was left alone.

## Equal gains at the margin

`storage_benchmark` now counts reads by cause. At full size, 1.36 reads per own write were 1.00 for parcels, 0.31 for scans,
0.03 for absent keys and 0.02 for merges. An own write reads 1.10 parcels and scans 0.15 times. With one read per scan
and a perfect cache of 250 MB, which answers a third of the reads of parcels, **the floor is 0.88.**

The caches answered only a tenth of the parcels, because filters took seven eighths of their memory. The eighth plane of
the events' filter is 27 MB and prevents 44 reads a second; the same memory prevents about 350 in the row cache.

| Change, at an eighth of the size and 52 MB of caches | Parcels | Absent keys |
|---|---|---|
| Before, with 34 MB | 0.990 | 0.082 |
| A plane must beat an assumed gain of the row cache of 1/8 | 0.938 | 0.023 |
| Flushed rows enter only a cache that is a quarter empty, and shrinking ages rows by one use | 0.940 | 0.022 |
| **An assumed gain of 1/3** | 0.906 | 0.044 |

My guess for the low hit rate was the third row, and it was wrong: the row cache simply had 7 MB. The rule stays because
the next change makes the capacity fluctuate. A simulation of the eviction policy gave 24% of hits for a cache of 5% of the
rows, 27% with a frequency sketch that sees the writes, and 30% for an oracle. The sketch was not built.

**The caches borrow what the process leaves free.** Their plan assumed that clients take two fifths of the budget. A TLS
connection really takes 25 kB, and 22 kB of stack while it runs: 3,400 busy ones are 160 MB.

**Shrinking evicts by address.** The clock frees scattered rows, which leaves the allocator's slabs in use, so the process
does not shrink and the next poll takes more, until the filters pay. A large reduction now empties whole regions of 256 KiB.
One node with 600 MiB and a full row cache then took 7,500 idle connections: storage went from 325 to 175 MiB, and the
process's anonymous memory from 442 to 460 MiB. The address rule was not measured by itself.

| Smaller change | Gain |
|---|---|
| Indexes omit the offsets of page-sized blocks | A third of the indexes, by arithmetic: 11 MB at full size |
| A filter's planes are interleaved in memory, and a cached block is prefetched | An absent key from 4.4 to 4.2 µs, a parcel from 12.8 to 12.2 µs; one run side by side at half the size |
| A file keeps a weak reference to its index, and an ineffective block cache admits one point read in eight | The two caches were 3.6% of the SQL threads' samples; not measured again |

**What is left.** At full size the row cache gets 45 to 110 MB. Each further 25 MB is about 1% of the reads. Its buckets
take 35 MB, because they are sized before the filters exist; resizing them needs a second cache and a handover. Populating the
spare recent table on demand would free 43 MB, and cost about as much in page faults as it saves in reads.
