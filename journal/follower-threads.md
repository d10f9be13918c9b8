# One thread per follower

## Problem

A batch costs a follower about 460 us whatever it holds, with 7 context switches and 23 system calls. A prototype without any work per entry needed 292 us in that structure, and 151 on one thread.
That promised 26 of a write's 153 us.

## Options

The commit "Add temporary switches that move a follower's work to one thread" holds these variants, and the next one removes them. They ran on five 8-core machines with 33 GB of rows at 60,000 writes a second,
in a build without a profile. All nodes switched together every 4 s, in random order, eight times each. Cells are medians.

| Variant | Protocol, network, log and apply threads of the four followers, ms per s | Of the sequencer | us per write | Write p99 at the five nodes, ms |
|---|---|---|---|---|
| **Three threads** | 563, 647, 622, 632 | 1,096 | 59.3 | 27.5, 32.9, 35.0, 30.4, 39.2 |
| Followers apply small batches on the protocol thread, after sending | 524, 598, 583, 577 | 1,087 | 56.1 | 27.9, 33.4, 32.0, 30.8, 37.4 |
| The sequencer too | 526, 612, 579, 571 | 1,033 | 55.3 | 27.9, 33.2, 32.6, 31.1, 37.8 |
| Followers apply there, and every node writes and syncs its log there, blocking | 456, 547, 504, 495 | 1,009 | 50.2 | 27.9, 31.9, 34.0, 31.6, 39.0 |
| Three threads, with batches every 1.5 ms instead of 1 | 505, 592, 577, 596 | 1,012 | 54.7 | 27.9, 32.2, 36.2, 32.0, 40.8 |

The SQL loops took 141 or 142 us per write in each variant.

The blocking variant is a bound, not a design: a slow disk would stop the heartbeats. io_uring cannot reach it, because the kernel runs a sync on a worker thread, which is the same hand-off. The prototype had not counted those workers.

## Decision

The three threads stay. One thread saves at most 9 of about 215 us per write, and the part that could be made safe saves 3 or 4. That part would need the storage to promise that a batch applies without waiting
for a flush, a lock or the disk; a mistake there is a false failover. No variant changed the latency by more than the noise.

Not measured: cached data on one machine, where [an earlier trial](commit-pipeline.md#measurements) of applying on the protocol thread saved 8 us and cost 0.7 ms, and slow hosts.

## Wrong guess

The prototype's ratio did not carry over. Sending, receiving and the sync itself remain on one thread, and so do the wake-ups for datagrams and the disk.
