# What to merge, and how fast

The sections before [the last one](#with-compressed-files) were measured on 3f28fe8, without compression.

## Problem

At full size a node read 18,000 times a second and wrote 80 MB/s. A merge with the parcels' base run read
113 MB/s and wrote 85 to 90 MB/s, twice the average, and the node with the slowest disk then had a tracking p99
of 36 ms instead of 12 to 16.

## What the disk charges

A small program on two 4-core virtual machines issued direct I/O beside a 16 kB write and sync each millisecond.
Each case ran once for 6 s. The cells give both machines.

| Load | CPU of the writer, cores | Read p99, ms | Sync p99, ms |
|---|---|---|---|
| 18,000 reads/s of 4 KiB | | 0.7, 0.3 | 1.2, 0.7 |
| The same with 512 bytes | | 1.2, 0.5 | 2.1, 1.2 |
| With 50 MB/s of writes of 64 KiB | 0.104, 0.097 | 1.9, 0.4 | 3.0, 0.9 |
| Of 256 KiB | 0.049, 0.046 | 2.3, 1.0 | 3.9, 1.9 |
| Of 256 KiB, truncating as much in steps of 2 MiB | 0.046, 0.041 | 1.6, 1.0 | 2.5, 2.0 |
| Of 256 KiB, after `fallocate` | 0.041, 0.037 | 1.6, 0.6 | 2.5, 1.2 |
| **Of 1 MiB** | 0.019, 0.018 | 1.4, 0.8 | 2.0, 1.1 |
| With 150 MB/s of writes of 256 KiB | 0.089, 0.089 | 1.4, 0.6 | 2.1, 1.1 |

The disks saturated at 53,000 and 116,000 reads a second, whatever their size. A read took 20 to 35 µs of CPU.
**A request is expensive, and a byte is nearly free:** 0.4 ns in writes of 1 MiB. So direct writes now have 1 MiB,
and merges read up to 1 MiB. I had expected truncation and bursts
to dominate the tail. On quiet hosts neither shows.

## Options

`storage_benchmark --parcels 2000000 --events-per-parcel 12 --memory 62MB --page-cache 0 --writes 1.5e6 --intervals 12`
on a memory file system: an eighth of the full size, for the equivalent of 40 minutes at the peak. One run each.
The five variants had caches of 52 MB, and the first two rows of 34 MB.

| Policy | Reads of scans per own write | Bytes written per byte of mutations |
|---|---|---|
| Tiers grow 6 times, upper runs up to 40% | 0.48 | 4.21 |
| All changes, with a seek worth 8 KiB | 0.52 | 3.49 |
| The same with the larger caches | 0.52 | 3.67 |
| Without merges for scans | 0.55 | 3.54 |
| With upper runs up to 40% only | 0.51 | 3.77 |
| With tiers that grow 6 times | 0.50 | 3.35 |
| **With a seek worth 32 KiB** | 0.42 | 3.90 |

The merges that the load leaves behind move the last column by about 0.3 from run to run, so the rows for 40% and
for 6 times show no difference. With 8 times, the ratio of 400 GB to its memory tables wrote 4.11 bytes against 4.27
for 6 times and 4.40 for 11 times, on an overloaded machine.

- **No tier merge just before a merge with the base.** The second tier used to complete at 36 flushes, and the base
  swallowed it at 45.
- **The limit on outdated rows is global.** Parcels are 30% of the data and 80% of the writes, so they use the space
  that the events leave. The worst case for the whole database is unchanged. They first went up to 100% of their base.
  At full size, the filters and indexes of those runs took about 30 MB from a row cache of 60, so the limit is 70%.
- **Scans pay for their own merges.** A scan that finds rows in two adjacent runs adds the cost of a seek to the newer
  one. Runs are merged when that sum reaches their size, which is the ski-rental rule. A seek costs as much CPU as merging
  4 KiB of events, but at that price nothing changed. At 32 KiB the CPU is even, and the disk gets fewer requests. Under
  more reads, as after the loss of a site, it merges sooner by itself.
- **Merges run at four times the rate of flushes instead of eight,** so they run most of the time. Three times was
  too close to the average need of 2.9. The rate rises with
  the number of runs and the share of outdated rows. A slow merge keeps its inputs longer, so debt now starts at 32 runs.

## A regression that only the full size showed

At an eighth of the size those changes looked good, so I committed them. At full size its reads then rose past
those of the old policy. An ascending load had left up to as much in upper runs as in the base. They overlapped nothing,
but counted as outdated, so the first updates caused a rewrite of all events. The old policy did that too, but in two minutes;
the slow merge kept its inputs in every scan for the rest of the run. A run that hardly overlaps the base now joins it at once.

`storage_benchmark --parcels 16000000 --events-per-parcel 12 --memory 500MB --process-memory 620MB --page-cache 0 --rate 60000 --log`
on 4-core virtual machines, one run per row. The old engine cannot borrow memory.

| | Reads per own write in minutes 1, 5 and 9 | Bytes written per byte of mutations, least and most in a minute | Flush and merge CPU, µs per write |
|---|---|---|---|
| 5d5bebd | 1.25, 1.42, 1.61 | 2.0 to 5.9 | 2.3 to 5.6 |
| 5d5bebd on another machine, 8 minutes | 1.26, 1.41 | 2.6 to 8.2 | 3.4 to 13.2 |
| Without the join | 1.25, 1.34, 1.56 | 3.7 to 4.6 | 3.8 to 5.0 |
| With the join, and four times the rate of flushes | 1.24, 1.33, 1.38 | 1.6 to 3.8 | 2.2 to 5.1 |
| 5d5bebd with the reads of three nodes instead of five | 1.25, 1.40, 1.50 | 2.3 to 7.9 | 2.7 to 9.2 |
| The fourth row with those reads, and 90 MB less for connections | 1.25, 1.37, 1.43 | 1.7 to 4.7 | 2.1 to 5.2 |

So the loss of a site hardly raises the reads per write. Its 34,000 reads a second were mostly 5/3 of 18,000.

The final version and 5d5bebd then ran for 25 minutes at the same time, on two machines.

| | 5d5bebd | Final |
|---|---|---|
| Reads per own write: mean, and worst minute | 1.49, 1.69 | 1.36, 1.45 |
| Of the mean: parcels, scans, absent keys | 1.00, 0.42, 0.06 | 0.94, 0.37, 0.04 |
| Bytes written per byte of mutations: mean, and worst minute | 4.11, 7.69 | 3.76, 4.66 |
| Flush and merge CPU, µs per write | 4.9 | 5.2, on a machine whose unchanged apply path was 16% slower |
| Most disk space, MiB | 12,578 | 12,885 |
| Bytes written with 400 GB's ratio of data to memory tables, an eighth of the size, and hardly any scans | 4.98 | 4.37 |

I had predicted a third fewer bytes. The merges for scans spend most of that, and the main gain is the lower peak.

The counts of scans first came from a thread-local generator. Once they decided merges, a simulation no longer replayed
exactly. The key's hash and the snapshot now choose the counted reads.

## Tried or weighed, and rejected

| Option | Why not |
|---|---|
| Every third step, or two of three, for the largest job | When writers outran the merges, the files grew to 2.7 times the live rows, and I blamed starvation of the base merge. With one step per flush in a unit test, they stayed at 2.2 to 2.8 times with the rule and at 2.1 to 2.4 without: the base was being merged all the time |
| A cache of the events of busy parcels | Their size grows with their rate of reads. That gives 2 reads a second per MB, where the row cache gives 7 |
| The range of a key's last column per file, instead of a filter | The benchmark's device sequences ascend across all devices, so this would answer every absent key and free 180 MB. Real devices count independently, so the gain would be an artifact |
| `popcnt` and unrolling for the filter's back substitution | 34 to between 24 and 31 ns per key, or about 0.05 µs per write. Not worth code for one architecture |

## Equal gains at the margin

The caches answered only a tenth of the reads of parcels, because filters took seven eighths of their memory. The eighth plane of
the events' filter is 27 MB and prevents 44 reads a second; the same memory prevents about 350 in the row cache.

| Reads per own write, at an eighth of the size and 52 MB of caches | Parcels | Absent keys |
|---|---|---|
| Before, with 34 MB | 0.990 | 0.082 |
| A plane must beat an assumed gain of the row cache of 1/8 | 0.938 | 0.023 |
| Flushed rows enter only a cache that is a quarter empty, and shrinking ages rows by one use | 0.940 | 0.022 |
| **An assumed gain of 1/3** | 0.906 | 0.044 |

## With compressed files

The port to this release differs in three ways.

**The caches do not borrow the memory that the process leaves free.** They give it back only five times a second, and one commit of
a [very wide row](wide-rows.md) takes half of the budget faster than that. So the figures above overstate the gain in reads.

**A seek is worth 20 KiB instead of 32,** because merging a [compressed](compression.md) row costs about twice as much.

**Point reads pay for merges too.** With 70 times more data than memory, a 28-byte event gets one bit of filter, and every run passes
half of the keys or more. `CostTest.PointReadTakesAtMostTwoDiskReads...` has a fifth as many reads as updates, as each of five nodes does.
The first column is from an earlier form of that test, with seven runs at rest.

| Table | Disk reads per point read, without the rule | With a seek worth 16 KiB | 20 KiB | Bytes written per flushed byte at 20 KiB, load included |
|---|---|---|---|---|
| Route index | 4.54 | 1.69 | 1.68 | 18.0 |
| Events | 2.51 | 1.47 | 1.48 | 15.9 |
| Orders | 2.16 | 2.06 | 1.91 | 5.0 |
| Parcels | 1.64 | 1.74 | 1.72 | 1.9 |
| JSON | 1.59 | 1.68 | 1.63 | 1.9 |

20 KiB is the first value that I tried after 16 had missed the target of two reads. The price for narrow rows is in the last column, and
the pacing bounds it at 12. A bound on the number of runs would have charged tables that nobody reads.

## More reads after a load

[Five nodes](compression.md#in-a-cluster) then read 1.76 times per own write, where 8ca1328 read 1.31 times. I suspected the smaller filters, the
smaller block cache and the cheaper seek, in that order, and switching each made no difference. The cause was the prefetch of a pipelined
scan: its range ended just after the key prefix, which the prefix filters did not recognize, so it read a block of every run.

One node with 6 million parcels, a budget of 320 MiB and 12,000 writes a second. One run each, in windows of 4 s over the first 90 to 110 s.

| | Reads per write | Table bytes written per write, mean |
|---|---|---|
| 8ca1328, which also rewrites the loaded events | 1.21 to 1.31 | 1,435 |
| Before the fix | 1.28, rising to 1.52 | |
| With a seek worth 32 KiB, without prefetches | 1.23 to 1.28 | |
| **After the fix** | 1.24 to 1.28 | 227 |

The five nodes were not measured again.
