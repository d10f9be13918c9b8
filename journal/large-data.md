# Data ten times the memory

## Problem

With 11 GB of rows and 1,050 MiB per node, page cache included, the peak had a p99 of hundreds of
milliseconds or was not carried at all. The question was which of storage's costs could be removed.

All figures are from five 8-core virtual machines on shared hosts. A thread's processor time for the
same work differs by a tenth between them, and steal reaches one core. Slashes separate the five nodes.

## Where the time goes

One node at 60,000 writes a second runs 12,000 of them and applies all. In percent of a core:

| | Used | Floor, and why it is not reached |
|---|---|---|
| SQL loops | 285 to 310 | See below |
| Compaction | 90 to 140 | About 11 rewrites of each parcel are the optimum of three levels |
| The test network's tunnel | 150 to 200 | Not the product's |
| Protocol, peer network, log, apply, flush | 70 to 110 | As with data in memory |

Four SQL loops at 75% each, which also wait 20% of the time for a processor, are saturated. Of their
245 us per write:

| | Share | us | Floor |
|---|---|---|---|
| RocksDB's `Get`, in user space | 38% | 93 | About 15 us: some 30 cache misses. It probes 13 to 16 sorted runs one after another, for the event's key and the parcel's, and again after a disk read |
| of which filters | 18% | 44 | |
| of which the absent key of the insert | 9% | 21 | |
| `preadv2` | 22% | 54 | 16 us is the exit to the hypervisor, and 10 us page reclaim |
| Scans | 8% | 19 | |
| Everything else | 32% | 79 | |

A node reads 1.1 blocks per write. The floor is near 1: one parcel per write and per look-up, of which
a quarter were written recently enough to be cached, and the events of the scans. Indexes and filters
fit the block cache, so fewer reads were not available.

## Compaction rewrote a whole index once a minute

RocksDB's event log, summed by reason, showed one compaction per run that took 35 to 38 s of processor
time, a third of the total, and wrote 1.1 to 1.4 GB in rows of 25 bytes: the route index. It also
occupied RocksDB's only active thread, so level 0 grew to 24 files meanwhile. There were two causes.

- The index's few changes shared a file with the neighbouring table. That file's range covered all
  50 million entries, and it moved down whenever the neighbour's rows did.
- A file with more removals than rows is pushed to the last level. An updated index has about as many of
  each, so this fired by chance.

Output files now end at table boundaries, and removals must be twice the rows. The two were not
measured apart. Alternating runs at the peak:

| | Compaction, percent of a core | Written, MiB/s | Writes per second |
|---|---|---|---|
| New; the first run still rewrote the index once | 87 / 73 / 70 / 78 / 78 | 118 to 140 | 59,000 |
| Before | 100 / 138 / 91 / 123 / 115 | 102 to 135 | 57,600 |
| New | 79 / 80 / 74 / 64 / 114 | 107 to 129 | 59,400 |

The bytes did not fall, because the freed thread did work that used to be left as a backlog. Both new
runs include the first three changes of the table below.

## Smaller changes and failures

| Change | Result | Kept |
|---|---|---|
| Direct I/O for compactions other than level 0's | Their system time fell from 37% of their user time to 19%, with the nodes' roles swapped between two runs. Reads per write did not change | Yes |
| Level 0 does not wait for a deeper compaction to end | With the next change, 9 to 16 files on average instead of about 16. | Yes |
| A pacer of its own for level 0, to finish within half a cycle | At 40,000 a second, no gain in the SQL loops outside the noise. It wrote 102 to 121 MiB/s, against 94 to 101 in a later run without it | No |
| Huge pages under a small budget | SQL loops 284 / 286% with them and 279 / 303% without. They took 40 MiB, so the caches shrank and reads rose | No |
| A one-byte read that tells whether a block has arrived, before repeating the `Get` | Switched every 2 s: 323 / 323 / 283 / 328 / 302% without, 312 / 332 / 282 / 328 / 300% with | No |
| Never using the reader threads | In the same run, 316 / 331 / 271 / 317 / 296% | No |
| Six SQL loops instead of four | p99 676 ms against 2,933 ms, one run each. With data in memory more loops have not helped | As advice |
| Compression | Not tried: processors are the limit, and the disk is not | |

**Wrong guess.** For half an hour every variant had a median above 50 ms even at 40,000 a second, and I
looked for stalls in page reclaim. The SQL loops were never blocked. The two threads of a 4-core
client machine were 88% busy with TLS. With 8-core clients the same rate had a median of 30 ms. The
earlier figures for large data used 4-core clients too.

## The smallest budget

With 5.5 GB and a budget of 265 MiB, a table holds half a second of the peak. Level 0 then reaches its
limit of 36 files while one compaction runs, the applier waits, and nodes leave `synced`: 43,400 writes
a second were carried, where other machines had carried 52,300 before. To rule out a regression, old and
new nodes ran side by side at 48,000 a second, and then swapped:

| Percent of a core | SQL loops | Compaction |
|---|---|---|
| Before | 292 / 296 / 246 / 287 / 262 | 82 / 49 / 94 / 88 / 80 |
| New | 298 / 317 / 234 / 272 / 255 | 58 / 76 / 78 / 69 / 78 |

The second node fell behind in its old run. At this size the changes gain little and lose nothing. The
first version also used direct I/O when RocksDB itself compacted level 0, which it does exactly under such
a backlog; the level now decides, not the thread.

Loading under a large budget and restarting with this one at once left 2.8 GB in level 0. Its compaction
took 33 s, and stalled the node after 24 s of load.

## Bulk loads outrun compaction

Loading 70 million parcels under a 1,500 MiB budget filled level 0 at about half of them, and nodes left
`synced` for up to 25 s: every compaction of level 0 rewrites the growing index, for 20 to 40 s. Two old
and three new nodes then took the same load. After three minutes the old ones had left `synced` twice
each and the new ones once in all, so the cause is older. It is open, and it is why the largest size was
not measured again.

## What would reach the floor

- A point read of our own over RocksDB's files: all filters probed together with prefetching, and a fiber
  that suspends at the disk read instead of starting again. That would save about 75 us per write, or
  0.9 of the 6.6 busy cores. It needs a second reader of the file format, with range tombstones and
  snapshots, and was not built. `Get` itself cannot suspend, because it holds a thread-local reference.
- Merging flushed files within level 0. By arithmetic it saves nothing, since merged files get
  partitioned filters, which cost three times as much to probe.
- With all rows in the row cache, level 0 could hold 13 files instead of 8. By arithmetic that saves a
  fifth of the bytes and 0.6 us per write and node.

## An hour on 80 GB, with table files

`69fd303e` ran it once; [the manual](../docs/sizing.md#evidence) has the figures. The median second's p99, by five minutes, was
15, 43, 340, 71, 4.8, 109, 299, a timeout, 203, 19, 98 and 152 ms. It shows no trend with the age of the data, and storage
never stalled a write. The process had a niceness of -10, which I wrongly took to protect it: with
scheduler autogroups, niceness counts only within one login. Nothing timed out after its group got that priority too, in minute 43.
The run therefore shows sizes, reads and correctness, and says little about latency.
