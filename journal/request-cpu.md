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

## A second pass

With TLS clients, the SQL loops took 70 to 90 us per write on 8-core virtual machines: 33% in the kernel, 39% in Quorate and 15% in OpenSSL. A request already makes one `recv` and one `send`. Callgrind counted 66,500 instructions in user space for a scan's transaction, so the loops retire about one instruction in two cycles. A hundred instructions held 37% of Quorate's samples and three quarters of OpenSSL's, which means data misses. A dependent load took 8 ns within 1,024 pages, 157 ns within 8,192 small pages, 41 ns within the same memory on huge pages, and 361 to 558 ns within 1 GiB.

Three changes together cut that transaction to 61,000 instructions. By their profiles:

| Change | Instructions |
|---|---|
| OpenSSL's error queue is cleared only if it has an entry | 4,400 fewer |
| One-byte varints are inline | About 1,000 fewer, although the old functions had taken 3,800: the work moved into their callers |
| An idle connection frees its input buffer | About 100 more |

Prefetching was tried more widely. One run switched the variants in random order every 0.2 s, on three machines at 20,000 writes a second each. The figures are differences from the unchanged code in us per write, each with a standard error of about 0.9.

| Variant | SQL loops | Kept |
|---|---|---|
| Prefetch the first KiB of each larger block that OpenSSL kept from the handshake, found through `CRYPTO_set_mem_functions` | -1.3, -1.0, -2.5 | No: 1% of a write, for a hook in every allocation of the library |
| Prefetch only the `SSL` object, the BIO and the cipher contexts | 0.0, -0.6, +0.2 | No |
| Prefetch the next connection of a batch while serving one | -0.8, -0.2, 0.0 | No |
| Resume completed fibers in the next iteration, prefetching one ahead | -0.5, +0.3, -2.1 | No; but resuming inside the signal was removed, since the delay costs nothing |
| Do not prefetch the table of prepared statements | -0.2, +1.1, +0.1 | Yes: the prefetch depended on Abseil's layout |
| Account for the last statement before the commit's wait | -0.9, -0.7, -0.3 | No |

We had expected 4 to 5 us from each of the first three. Presumably the page walks are the limit, and prefetching does not overlap them.

ThinLTO with a position-dependent program ran beside the ordinary build in a two-node cluster, on three machines and in both orders. Its SQL loops took 2.7, -0.2, 1.8, 1.4, 2.7 and 0.1 us less, of about 75. That is under 1% of a write's whole cost, so the release build stays the one that the tests run.

### The load generator

The client took 62 to 67 us per write in the same run, of which 59% is the kernel, including the servers' side of the loopback interface.

| Variant | Client, us per write | Kept |
|---|---|---|
| OpenSSL reads ahead, so a record takes one `recv` instead of two | -1.2, -0.5, -0.9 | Yes |
| Prefetch the next three connections | -1.3, -2.2, -2.2 | Yes |
| Release OpenSSL's buffers after each use | +1.4, 0.0, +0.1 | No |
| jemalloc with huge pages, in a separate run | No gain | No |
| Poll every 400 us instead of 200 | -5.8, -3.1, -6.1 | No: it adds 0.25 ms to every wait |
| Reuse the most recently idle connection | -3.5, -4.3, -4.3 | No: most connections would stay unused, which is an easier workload |

### What limits the rate

In a closed loop on a 32-core machine, five nodes reached 153,000 writes a second at 126 us each, and the client took 45 us, with 1.4 processors of steal. The SQL loops were 37% of the machine's samples, the client 21%, flushes and merges 11%, the peer network 4%, applying 4% and the protocol threads 3%; 15% was idle. So 200,000 a second would need 34 such processors.
