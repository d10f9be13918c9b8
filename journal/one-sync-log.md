# One sync per log write

## Problem

Two fixes for lost data had put three serial syncs on a commit: the batches, [a marker](bugs/damaged-last-log-write.md), and usually [the stable position](bugs/rollback-after-power-loss.md). A promise cost two, and a truncation five with its copy. On one shared disk, the write p99 at 60,000 a second was 57 to 721 ms in six runs, against 51 to 95 ms for 0.2.0.

The marker existed because a torn write and a damaged one both fail a batch's checksum.

## Options

| Option | Verdict |
|---|---|
| Leave the marker unsynced, and rely on the restart rule | Covers one disk only, and not after `quorate node confirm` |
| Ask the peers about an invalid last write | After a full power loss every tail may be torn, so nobody could answer |
| A second copy of each write's header | It must follow the write, so two serial syncs remain |
| **A checksum in every sector, over sectors that were already valid** | Local and exact, under the atomic sectors that the log already assumed. 2.3% of the space |

Within that format:

| Question | Choice | Why |
|---|---|---|
| Pad a frame to 4 KiB or to a sector | Sector | Half a page for each of about 1,500 writes a second would shorten the retention by a fifth. The page's earlier sectors are rewritten with equal bytes, as before |
| Checksum | XXH64 | Already linked; Debian's Abseil has no CRC32C |
| A file that must grow | Blank sectors ride in an earlier sync; a frame that still does not fit writes its first sector last, with a second sync | After a power loss, new blocks read as zeros, exactly like damage. Formatting them first would write bulk loads twice |
| A truncation | A note in the frame, and a new extent | A new segment costs four syncs on the failover path |
| A promise | In the frame, with a version | One copy suffices now that damage to it is recognized |
| After a restart | Blank the torn frame, and continue the segment | A new segment at each start would leave many small files |
| The `stable` file | Kept, unsynced, beside the position in each frame | It is exact after a crash of the process, and a cluster below version 4 still syncs it |

Only the sector after the last frame decides between a tail and damage. A first design treated every invalid sector of the file as damage, which would have cost a vote for a flipped bit in unused space.

## What failed

- The scan closed only a segment's last extent, so entries before a truncation were unreadable after a restart. The crash test found it at its seventh seed.
- Six of 10,000 simulated executions never caught up. Their 1,200-byte segments now held one write each, and a read ended with its segment, so a joiner got one batch per round trip. Reads now continue into the next extent.
- With the restart rule, no safety property of the simulator fails when one node takes damage for a torn tail. The simulator now checks that verdict directly after each damage.

## Costs

A copy of an archive that is made while it grows can end within a frame. The old marker was read first and hid that. `restore` now needs `--time` or `--sequence-number` for such a copy, because it cannot be told from an interrupted one.

## Measurements

Five nodes on one ext4 disk of an otherwise idle 32-core virtual machine, at 60,000 writes a second with 3 million parcels. The servers alternate under one client and script, and every run passed its data check. The later commits hold other work too, so the log's share was not measured alone.

| `commit_stages.py slow-seconds` | 0.3.0 (6427075) | One sync |
|---|---|---|
| Write p99 over 50 s, ms (d5c703f) | 87.6 / 99.3 / 85.0 | 28.8 / 28.5 / 26.0 |
| Write p99 over 40 s, ms (cede7be) | 103.9 / 103.4 / 101.9 | 27.8 / 26.1 / 27.3 |
| Write p99.9 in the latter, ms | 170 / 169 / 167 | 55 / 38 / 39 |
| Write p50, ms | 17.4 / 17.4 / 17.4 | 16.3 / 16.0 / 16.2 |
| Plain read p99, ms | 43.5 / 41.2 / 42.5 | 2.1 / 1.4 / 1.7 |
| Servers' CPU per write, us | 198 / 198 / 195 | 210 / 201 / 205 |

The servers' CPU per write rose by 4%, presumably because shorter syncs make more and smaller writes. The whole machine's CPU time for a run, which includes loading and logins, fell by 4%.

| `measure.py peak --parcels 3000000 --duration 50` | 0.2.0 (5d5bebd), with one sync and an unsynced marker | cede7be |
|---|---|---|
| Write p99, ms | 27.1 / 26.2 / 26.1 | 26.6 / 29.3 / 26.5 |
| Write p99.9, ms | 38 / 37 / 34 | 51 / 41 / 37 |
| Servers' CPU per write, us | 197 / 190 / 188 | 207 / 209 / 205 |
| Steal, processors | 0.14 / 0.12 / 0.14 | 0.12 / 1.03 / 0.06 |

The median p99 is 1.5% above that of 0.2.0, within its range. The 8% more CPU were not profiled. That 0.2.0 itself went from 51 to 95 ms down to 26 is no gain of any server: the machine differs, and the clients now avoid the interrupt processor.

## Why three syncs cost 75 ms

They add only 1.3 ms to a commit. We had guessed that one node at a time fell behind on its disk. **That was wrong.** In the slowest seconds of 0.3.0, with a p99 of 123 to 173 ms, every node's mean stages equalled those of the fastest seconds: 2 ms for the log and 1 ms for applying. The bytes written did not predict the slow seconds either. Requests waited before they were submitted, which also explains the slow reads.

All of the disk's interrupts, 9,000 to 10,000 a second, go to one processor. In 11 of the 12 slowest seconds, the thread that slept least was one SQL loop, of changing nodes, with 96 to 183 ms of waiting for a processor. In 7 of them such a loop was on the interrupt processor at the moment of the sample, one of 24. None of the three fastest seconds showed that. This kernel does not account for interrupt time, so its scheduler takes that processor for a free one.

An experiment confirmed it. One binary with three syncs (4baf02c) ran on 31 processors, alternately without an ordinary one and without the interrupt processor, for 20 s each:

| `taskset -c` | Write p50, ms | Write p99, ms | Plain read p99, ms |
|---|---|---|---|
| `1-31`, with the interrupt processor | 17.8 / 17.8 / 17.8 | 108.0 / 89.6 / 87.6 | 43.5 / 32.3 / 29.4 |
| `0-30`, without it | 17.9 / 17.5 / 18.3 | 28.8 / 27.8 / 29.8 | 1.2 / 1.0 / 1.5 |

So waiting for the extra syncs cost about 2 ms of the p99, and handling their interrupts the rest. The runs of several hundred milliseconds on a busier machine were not reproduced, and may have had a further cause.

The same pattern remains with one sync, but rarely: of 270 seconds, 9 had a p99 above 50 ms. Excluding that processor was not tried with one sync, and the node does not avoid it by itself.
