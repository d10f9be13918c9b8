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

## Distributing the bytes before the submission

### Problem

At full size on separate machines, the benchmark's loader reached 44 MB/s for parcels and 81 MB/s for events, with
20 connections and 1 MB per transaction. Every bulk byte crossed the sequencer's links, uncompressed above 1 MiB, and
every later commit waited behind it, because the log is ordered. No setting of the window can avoid that: an entry of
1.3 MB occupies a link of 100 MB/s for 13 ms per copy.

The runs below used five 8-core virtual machines with 16 million parcels and a cap of 1.2 GB. Each is a single run.
Three of the machines had slow disks, and their hosts withheld up to 1.4 cores. Paced UDP between them carried
37, 85, 142, 182 and over 200 MB/s on five different paths, and 300 MB/s from one machine to three. Datagrams of
8,800 bytes carried no more than those of 1,372. So the limit is per path, and differs fivefold between paths.

### Options

| Option | Result |
|---|---|
| Stage every transaction above 100 kB | Not built. Staged commits with a random index overlap, so the cluster commits one per round trip: 30 MB/s at 1 MB each |
| Entries that name a payload, in the log too | Not built. Durability, catch-up and archives would each need the payloads |
| Send the mutations ahead along one chain through all nodes, and omit them from the messages (759e80e) | Each node sends one copy. But the slowest path carries everything, and a payload makes four hops. 24 MB/s beside 25,000 writes a second |
| **Send them ahead to each site, whose nodes pass them on** | 35 MB/s in the same test. With several origins each path carries a share. A single origin sends three copies |

Both figures were limited by certification too, so they understate the difference. The omission is only a compression of
two messages, so the log, the ordering and their proofs are unchanged, and a missing payload is a lost message. A
payload is found by comparing bytes, not by a hash, so that no client can make one write-set stand for another. The step
happens before the submission is numbered, so a cancellation still gives 57014. It costs a transaction above 256 KiB about
one more round trip to the farthest site.

### What limited it next

Five clients loaded 200-byte rows with a random index, 1 MB per transaction, beside 25,000 writes a second. The p99 is that
of the slowest client machine's median second, and was 41 to 54 ms without the load. Each row adds to the one above.

| Change | MB/s | p99, ms | Sequencer's protocol thread |
|---|---|---|---|
| Distribution to each site | 35 | | 79% |
| A Bloom filter in each generation of the conflict index | 44 | 133 | 59% |
| Probing one generation with all of a write-set's keys | 36 | 133 | 49% |
| A window that counts only submitted bytes, with a target of 8 ms | 53 | 152 | 38%, on a faster machine |

- Wrong guess: that the links were the limit. The sequencer spent 55% of its protocol thread searching trees. Its
  last-write filter has 65,000 slots, a load saturates them within 100 ms, and each random index key then searched every
  generation since its snapshot. Slower commits made snapshots older, which made them slower still.
- The filters alone left 800 ns per key, because 60 of them do not fit the processor's cache. The loop over one filter at a
  time replaced the learning of unwritten ranges, which had served only consecutive keys.
- That change did not raise the rate, because the windows were at their minimum. The delay of an idle commit varies
  by 3 to 5 ms on these machines, which was the whole target, and the window also had to cover the distribution.
- What remains is the disks. At 53 MB/s a node wrote 220 to 310 MB/s, and the p99 of a log write on the three slow
  machines was 19, 64 and 82 ms. Their flushes then raised the pressure to 0.7.

### Without small commits

The delay target protects small commits, so it is 60 ms while the cluster has fewer than ten a second. With all of the
above, the full-size load took 165 s instead of 221 s: parcels at 68 instead of 44 MB/s, and events at 103 instead of 81.

### Parallel files

Two `\copy` commands of 50 MB each on one node failed with 53200 under a budget of 900 MB. Only one transaction could
continue in temporary files, and the other waited 10 s for it. Any transaction now spills if its share of the pool covers
the 32 MiB that stay in memory. The first still needs no share, so that waiters cannot deadlock.

One `\copy` of 400 MB went from 18 to 29 MB/s with the new window. It parses for 7 s and then commits for 7 s, and the two
cannot overlap, because fragments are sorted. Over half of the parsing is the index of the transaction's own writes.

### The tail beside a load

With the later storage changes, the same full-size load took 134 s: parcels at 96 MB/s and events at 120. Beside 25,000 writes
a second, the load then also ran faster, and the small writes paid for it. The window followed the least of the last four
delays, which ignores the stalls that make the p99. It now follows the greatest while there are small commits, with a target of
10 ms and a minimum of 96 KiB. One run each, where the p99 was 46 to 47 ms without the load:

| The window follows | 1 MB per transaction | 50 MB per transaction |
|---|---|---|
| The least delay | 80 MB/s, p99 of 141 ms | 47 MB/s, 120 ms |
| **The greatest delay** | 53 MB/s, 88 ms | 45 MB/s, 88 ms |

That is still 1.9 times. Most windows were at their minimum, so the rest does not come from the queue that they control. A
node writes 190 to 310 MB/s during such a load, and the p99 of a log write is 5 to 24 ms instead of 2 to 6. A
lower minimum would meet the target only by slowing every load on noisy machines to a few MB/s, and was not tried.
Updating 2.5 million rows in 7 s gave 62 ms, an index over 4.5 million rows 49 ms, and 12 scans 48 ms.

A repetition on the final code, with a p99 of about 43 ms between the phases, gave 57 MB/s at 89 ms for 1 MB per transaction, 47 MB/s
at 86 ms for 50 MB, 73 ms for the updates, 48 ms for the index and 44 ms for the scans. Every node stayed synced in all of these runs.

### What limits staged loads

Without small commits, 15 connections with files of 50 MB loaded only 41 MB/s, and one file of 400 MB loaded 21 MB/s on a slower machine than
before. In the first, the flush debt was 0.92 while the flush thread was 23% busy. Fragments are flushed before their commit, and
the flush of the commit then reads them back one block of 32 KiB at a time, with the tables of later fragments waiting behind it. I
take those reads for the limit, but did not confirm it. Reading the fragments ahead is the next thing to try.
