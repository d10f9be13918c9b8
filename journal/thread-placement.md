# Which processors the log and the storage use

## Problem

At 60,000 writes a second the west's p99 was 27.9 to 28.5 ms against a target of 27, and at 120,000 it was 41.5 against 40.
[The trace of every hop](commit-pipeline.md#every-hop) had put the tail between a batch's arrival and its stability, during flushes and merges. Eight
changes to how those write had gained nothing, and two variants that should be equal differed by as much as the gain that we looked for.

## Method

Five nodes, 10 million parcels and one disk on an otherwise idle 32-core virtual machine, without the data check. The commits "Add temporary switches and a factorial
experiment to the commit pipeline" and its successor hold and remove the script.

Instead of one variant at a time, every factor was drawn independently for each window of 0.28 s. A least-squares fit of the windows' p99, clipped at their 90th
percentile, then gives each factor's effect from all windows, with the processor time of flushes, merges and steal as covariates. The standard error fell from
about 0.5 to 0.2 ms. The clipping hides rare long stalls, so an effect is not a prediction of a whole run's p99.

Two further runs recorded 6 s of scheduler and block events with `perf`, and charged each wait over 0.7 ms to the thread that held the processor.

## The cause

**It was not the disk.** At 60,000 a second the device answered writes and cache flushes in 0.1 ms, with a p99.9 of 0.6, and no request blocked it for long.

The longest waits on the servers were those of *kernel workers, behind a flush thread, on the processor that takes the disk's interrupts*: 24 ms per second, against 7 for all
fifteen SQL loops behind flushes. The block layer continues a sync on such a worker, so all five logs then stand still. We had caused that ourselves:
[every other thread avoided that processor](interrupt-processor.md), which made it the idlest one for flushes.

At 120,000, in a run with 0.86 processors of steal, log threads also waited 183 ms per second behind `storage-memory`, which populates and collapses huge pages in the kernel.

## Designs

The change of the west's window p99 in ms. The first two columns are runs of 100 and 90 s at 60,000 a second, with errors of 0.12 to 0.28. The third is 60 s at 120,000, with errors of 0.7 to 0.8.

| Factor | 60,000 | 60,000 | 120,000 | Verdict |
|---|---|---|---|---|
| Storage threads off the interrupt processor | -0.11 | -0.14 | +0.85 | Not enough. Presumably they then meet the log's threads elsewhere |
| **Storage threads on three processors that the others avoid** | -1.04 | -0.52 | -2.09 | Kept |
| **Log threads on the interrupt processor, and storage threads off it** | -1.20 | -0.55 | | Kept. The median gains 0.18 ms, and a write 4 us |
| `SCHED_IDLE` for storage threads | -0.64 | -0.02 | -0.46 | Cannot preempt the kernel, and risks starving a lock's holder |
| Short slices for storage threads | -0.22 | -0.22 | -0.97 | Within the error |
| Short slices for SQL loops | -0.05 | -0.12 | -0.63 | |
| **The west submits every 0.2 ms** | +0.06 | -0.14 | | Kept for its median, 0.2 ms for 2 us. The farthest node is now found from the distances in heartbeats |
| That, with batches every 0.7 ms | -0.28 | +0.05 | | Costs 11 us |
| The west's message triggers each batch | -0.27 | +0.13 | | |
| Batches every 1.5 ms; every 2 ms | | | +0.22; +0.09 | The earlier best candidate gains nothing |
| No compression | -0.36 | -0.28 | -0.53 | Real: a third run gave -0.30, and it saves 2 us. Not kept, because it needs half as much bandwidth again, and [packets limit the sequencer](sequencer-bandwidth.md) on separate machines |
| No forwarding | | | -1.30 | The same objection |
| Direct I/O for the log | -0.41 | -0.07 | +0.52 | |
| Table writes of 64 KiB | +0.29 | -0.08 | | |
| Freeing files by 256 KiB; not at all | +0.21; +0.19 | -0.02; +0.13 | | |
| One sync per spare segment | -0.29 | -0.06 | | |
| A timer slack of 1 us | +0.34 | +0.15 | | |

The second run also started flushes at 10 MiB/s instead of 32. Its whole p99 was 29.2 ms against 28.7, with more steal.

A later run of 65 s combined them, with errors of 0.2. The pinned log with the west's earlier submissions gave -0.83 ms, and with the storage's own processors too **-1.63**. Pinning each node's
protocol and apply threads to one processor gave +0.28. That run had bursts of steal, and its unclipped p99 was 35.7 ms without the changes, 31.1 with the first two and 34.2 with all three.

## The policy

A pinned thread cannot leave a processor that another program fills, and three processors are too few for a load. So the separation holds only from 5,000 small commits a second, and ends for
a doubling interval when the log's thread waits over 0.5 ms per wake-up or the storage has debt. `/proc/softirqs` tells the disk's processor from a network card's. Without a processor that takes most of the disk's
interrupts nothing changes, because that case was not measured. Neither was a host of 8 processors, which pins the log and reserves nothing.

## The sweep after a load

A core of `storage-memory` added 0.9 to 5 ms to a window, more than any other thread. Part of its work was a sweep of the whole row cache, 60 s after each load, for discarded fragments, of which the cache
held almost none. It now holds none, and their ranges need no sweep. The coefficient fell to 0.03, but the placement changed in the same run, and that thread's mean load stayed at 0.18 cores. So the sweep was not
the main part of its work, as I had guessed, and this change's own gain is unknown.

## Results

Single runs. The first and third switched the factors above, and so are only roughly the old server.

| | Steal, processors | p99 in east, central and west | The west's median window | Its p99 from arrival until stable |
|---|---|---|---|---|
| 60,000/s, before, 100 s | 0.15 | 19.5, 19.1, 28.7 | 26.2 | 3.5 |
| 60,000/s, after, 95 s | 0.34 | 18.8, 18.6, 27.4 | 25.9 | 2.5 |
| 120,000/s, before, 60 s | 0.02 | 35.1, 33.3, 44.0 | 32.1 | 9.7 |
| 120,000/s, after, with the log pinned, 70 s | 0.25 | 46.1, 47.6, 57.9 | 35.9 | 17.3 |

At 60,000, flushes no longer show in the windows: 0.08 ms per core, against 0.5 to 0.9. Steal is now the largest term, at 1.7 ms per processor.

**At 120,000 the pinned log probably did harm.** The syncs' p99 was 7.7 ms, against 3.5 before and 3.4 in a run with more steal. I had not tried that factor at this rate, and assumed that it would carry over. The log is
therefore pinned only up to 90,000 commits a second. That limit is an interpolation between two rates.

[The release's measurements](measurements-before-0.6.0.md#cached-data) followed, on 76815701 and with the data check. That build holds other work and a new compiler profile too. Three runs of five minutes at 60,000 gave the west
25.9, 26.2 and 26.5 ms, so **that target is met**. Three of 40 s at 120,000 gave it 50.2, 43.5 and 37.6, with 0.19, 0.07 and 0.02 processors of steal, so **that one is missed**. One run saturated at 176,000
a second, against 199,000 in an earlier one; whether the storage's own processors cost any of that was not measured.

## The roofline

The west's floor is 20 ms and one sync of 0.4. Its median is 23.8: 0.5 for the client and the SQL loop, 0.2 for the message, 0.5 and 0.7 on the two ways with the emulator's polling and the compression, 0.6 for the batch, 0.1
for certification, 0.9 until stable and 0.2 to apply. A wake-up takes 35 to 40 us here, and a commit has about fourteen. The best tenth of the windows have a p99 of 25.1 ms, because reroutes, a twentieth of the writes, take 0.8 ms more
for their three further round trips to the client.

At 120,000, 1.2% of the west's writes took over 42 ms even without steal, and [second round trips](conflict-prediction.md) are part of those. SQL loops waited behind each other far longer than behind any other thread. That target needs less processor time per write more than it needs a faster commit.
