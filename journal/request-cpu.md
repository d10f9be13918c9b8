# The user time of one request

## Problem

At 150,000 writes a second the processors are the limit, and the SQL loops' user time is 35 to 60 us of
each write. The same two statements take 1 us in a loop with warm caches ([sql-layer.md](sql-layer.md)).

## Method

One node with two SQL loops ran `evening-sort` with 10 million parcels and 1,360 connections on an
8-core virtual machine without performance counters. That is 680 connections per loop, as in the cluster.
Outcomes were delayed by 16 ms, so that a waiting connection goes cold as it does across sites. Two
variants ran at the same time, at 15,000 writes a second each. Slashes separate intervals of 10 s.

Totals vary by about 2 us with the number of files in level 0, even from copies of one directory, so single
changes were read from simultaneous profiles.

## The profile

At 20,000 a second: 38 us in user space and 27 us in the kernel.

| Part | us per write |
|---|---|
| The range scan of tracking and reroutes, which are 15 per 100 writes; mostly RocksDB's `NewIterator` and `Seek` | 7.6 |
| Two point reads: bucket, filter word, row | 3.7 |
| Prefetching a connection's state, at the start and after the commit | 2.7 |
| The list of waiting commits | 1.4 |
| `BEGIN`, `SET LOCAL` and `COMMIT`, without the commit itself | 0.9 |
| Reading the clock, about 20 times | 0.9 |
| Unwinding for resends, in `libgcc` | 0.5 |

The rest is in several hundred functions, none above 0.5 us. One load from a page that is not in the TLB
cost 0.4 us: `trim_stack` reads four lines of the shared zero page, and does nothing else. So the number
of pages that a request touches matters more than its instructions.

## Changes

| Change | us per write in its functions, before | After |
|---|---|---|
| Waits are listed in an array, instead of being linked through the fibers' stacks | 1.88 | 0.17 |
| Sessions with equal settings share one object | 1.09 | 0.19 |
| Keys shorter than 8 bytes are compared inline; this is all of `memcmp` | 1.04 | 0.67 |
| `BEGIN ISOLATION LEVEL SERIALIZABLE` returns early if that is the level | 0.47 | 0.15 |
| A scan prefetches the filter words of all files | 1.09 | 0.78 |
| A 2 KiB bitmap stands before the 256 KiB table of hot keys | 0.52 | 0.25 |
| Buffers are freed after each request and so come back warm; prefetches no longer depend on each other | 7.4 / 9.1 | 7.2 / 8.2 |
| An outcome resumes its fiber at once, instead of in the loop's next iteration | 0.94 | 0.91 |

| User time per write, us | Before | After |
|---|---|---|
| All but the third, fifth and last change | 45.3 / 40.7 / 47.9 | 42.6 / 38.8 / 44.9 |
| The same again | 51.4 / 54.3 / 42.8 | 49.7 / 50.2 / 40.5 |
| Those three on top | 43.9 / 42.3 / 40.5 | 42.1 / 42.3 / 38.8 |
| The same again | 47.3 / 39.2 / 38.3 | 44.1 / 37.9 / 38.1 |
| All changes | 52.3 / 48.3 / 46.2 | 50.1 / 40.9 / 43.6 |
| The same again; the old node had one file less | 43.7 / 44.5 / 43.9 | 46.6 / 41.9 / 42.9 |

That is about 4 us, or 8%, by the profiles and by the two steps. The two direct pairs gave 8% and nothing.

Wrong guess: I expected warm buffers to gain the most. The misses mostly moved into the allocator.

## Not adopted

| Option | Before | After | Why not |
|---|---|---|---|
| Profile-guided optimization, trained on this workload | 45.6 / 47.4 / 43.3 | 42.5 / 43.5 / 39.9 | 2% of a write's whole cost, for either a generated 1.4 MB file that goes stale or two builds and a training run |
| The program's code copied to huge pages | 44.0 / 48.7 / 45.2 | 43.1 / 46.6 / 44.3 | Within the noise, and profilers lose the symbols |

Remembering that RocksDB has no row of a table would remove most of the scan's cost, but only because this
benchmark's events expire before they reach the last level. With a day of events it would gain nothing.

## Large scans and deletes

A scan of 10 million rows of 200 bytes spends 60% in RocksDB's `DBIter::Next`, nearly half of that on
loading blocks through its cache, and a further part in the checks of Debian's build. Our operators and
decoding are about a fifth. Scans now skip the filter for dropped tables unless one overlaps their range,
which was 3% of one profile; `memcmp` fell from 8.5% to 3.5%. Timings of 7 to 10 s varied too much to show that.

Scanning without filling the block cache might save 15% and spare the cache. It was not done, because
`BlockLoadMonitor` detects a damaged block by its missing insertion. Beyond that only a reader of our own
for the table files would help.

`DELETE ... USING` probed a table of 300 rows once per deleted row, and recorded every probe, so the
read-set was sorted and merged again and again. It now remembers 4,096 recent reads. With the inline
comparison, 300,000 rows took 1,212 ms instead of 1,628, in one simultaneous pair. PostgreSQL took 182
and 377 ms beside them. What remains is two tree insertions per row, and staging.

## After compiled requests

The aim was 45 us per write in the SQL loops, from 76. **It is missed by far: the changes below and [those of TLS](client-tls.md#how-openssl-is-called) save about 4 us.** Three emulated nodes with one loop and 680 TLS connections each ran
12,000 writes a second on a busy 32-core virtual machine. The release build before these changes, under `perf`, which itself adds about 6 us to the switches:

| Part | us per write |
|---|---|
| Kernel: `epoll_wait` with 0.8 sleeps per write 12.5, `send` 11.3 (6.3 of it the client's side of the loopback interface), `recv` 2.0, interrupts 2.3 | 28 |
| OpenSSL, with its share of the allocator and the C library | 12 |
| Compiled requests, 1.0 per write: storage 2.6, operators and row formats 4.5, the rest 5 | 12 |
| The general path, 0.25 requests per write: blocks, hot rows and duplicate keys | 7 |
| The loop, fibers, prefetches, the submission and the outcome | 8 |
| **Total** | **67** |

On a quiet machine the kernel alone takes 38 us, because its processors halt. So 45 us would leave 7 for TLS and SQL. No function of the program but the storage's look-up and the prefetches exceeds 1 us.

Switches alternated every 0.2 to 0.3 s in the test build. The figures are medians of the differences within a round, with their standard errors:

| Change | SQL loops, us per write | Kept |
|---|---|---|
| The two changes of TLS | -3.2 ± 0.7 | Yes |
| A turn prefetches all its connections' first lines; an outcome prefetches its connection, and no longer the table of statements | About -0.7: those functions fell from 5.8 / 6.3 / 5.9% of a profile to 5.2 / 4.9 / 5.2% | Yes |
| Prefetches into the second-level cache only | None: the stall moves to the first use | No |
| The program's code in huge pages | -1.7 ± 1.0 and -1.0 ± 0.7; the pipeline's threads -1.2 ± 1.2 | No |
| Stages in every turn of at least two events | +1.1 and -2.1, each ± 2 | No |
| While 24 commits wait, only outcomes wake the loop, or a timeout of 1.5 ms. Sleeps fall from 0.7 to 0.36 per write | -7.3 ± 1.8 | No |
| The same, except while a block waits for its client | -5.6 ± 1.0 | No |

**Huge pages** were measured with an anonymous copy. `MADV_COLLAPSE` gives them for the file itself, which keeps the symbols, if the linker aligns the segments to 2 MiB. But that removes 9 of the 28 bits of the program's
address randomization, also on kernels that then refuse the pages.

**Waking only for outcomes** is the largest lever that is left, and it adds no capacity, because a saturated loop does not sleep. Every request waits for the next batch's outcomes, which by arithmetic is 0.55 ms on average and doubles a read's latency.
The west's p99 has no margin for that. Its latency was not measured, because this machine's noise is larger. A longer batch interval trades at the same rate and delays no plain read.

Not built, by their share of the profile: a cached encoding of each request's catalog reads (0.5 us), prefetching the second statement's row (under 1 us, less the cost of encoding its key twice), and a duplicate key that unwinds once instead of twice (0.4 us).
