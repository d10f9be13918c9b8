# Batching disk reads and wake-ups

## Problem

With ten times more data than memory, a write costs the SQL loops half as much again as with cached data. A profile of one capped node at 12,000 writes a second, of 135 us per write:

| Part | us per write |
|---|---|
| `io_uring_submit`; of that, the trap that notifies the virtual disk | 21.5; 9.8 |
| `epoll_wait`, sleeping and waking | 20.8 |
| Point reads in user space: filters, indexes, checksum, decoding, caches | 17.7 |
| Ranges of events in user space | about 5 |

A small program then submitted direct reads of 4 KiB, 600 times each, on a busy machine:

| Reads in one call | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| The call, us | 28.6 | 32.6 | 35.4 | 42.1 |
| With registered buffers and files | 27.9 | 29.6 | 32.2 | 37.9 |

A sleep cost another 24 us. **A call and a wake-up each cost as much as ten reads.** A loop woke up three times per write: for the request, its read and its commit.

## Options

One node with 4.5 million parcels and their events, capped at 338 MB, four loops, 12,000 writes a second and batches every 1 ms, on an otherwise idle 32-core virtual machine. The variants alternated in random order every 0.5 s, six or seven times each.
The ratio is the median within a round, and varies by about 0.05.

| Variant | SQL loops, us per write | Ratio | Their context switches per second | Apply thread, us |
|---|---|---|---|---|
| Before | 120 | 1 | 15,900 | 6.0 |
| Submit at the end of the turn, without polling first | 123 | 1.02 | 15,600 | 6.1 |
| And deferred completions (`DEFER_TASKRUN`) | 120 | 1.00 | 16,100 | 5.7 |
| And a wake-up at most every 0.5 ms | 108 | 0.85 | 7,600 | 4.1 |
| Every 1 ms | 90 | 0.75 | 4,500 | 3.9 |
| All loops at the same multiples of 0.5 ms | 104 | 0.90 | 8,700 | 3.7 |
| Of 0.75 ms | 91 | 0.80 | 6,000 | 3.2 |
| Of 1 ms | 87 | 0.75 | 4,600 | 3.5 |

On a machine with a load of 30, whose processors never halt, 0.5 ms gained only 4% and 1 ms 10%. There the median write took 0.75 and 1.65 ms longer.

- Without deferred completions, each one ends the sleep in the kernel: 11,200 context switches instead of 8,000.
- Aligning the loops was meant to share the disk's notifications. It shows no gain, and was not kept.
- io_uring plugs the block queue only from three requests on. A no-op that makes two reads three gained nothing.
- Registered buffers save 0.5 to 0.8 us per read and need a copy, so they were not built.

## Decision

A loop wakes up at most every 0.7 ms, while 32 of its sessions wait for the disk within 20 ms. That is a trade of about 1 ms for a fifth of the loops' time. It does not raise the saturated rate, because a saturated loop never sleeps.

The rate of reads alone would be the wrong condition: one scan of a secondary index reads 6,000 times a second, and would take five times as long. So sessions are counted, and one with more than 8 waits in a window ends the batching.

## Deferred completions were removed

With `DEFER_TASKRUN`, only an edge-triggered eventfd tells the loop of a completion. On Linux 7.3, with table files on a tmpfs, a session that updated a row of 1 MiB then waited forever within
its first few hundred updates. In one such hang the ring had 3 submissions and 2 completions, and the eventfd had been signaled for the third. A loop of plain reads did not reproduce it, nor did the node under `strace`,
so the race in the kernel is not identified. The ring is again level-triggered, with `COOP_TASKRUN`. The ratios above were measured with deferred completions, and have not been measured without them.

## Finding the block

A binary search of a file's index missed the processor's caches at most of its steps. It now interpolates first, and searches 32 entries if they enclose the key. In one profile that alternated both, the search fell from 1.6 to 1.0 us per write.

## Tried without a gain

**Testing a filter's planes without branches,** three and then the rest, so that their cache misses overlap: 0.9 us per write against 0.7.

**Refilling the ring within a turn.** Its 32 slots are freed only between turns, which we blamed for waits of 35 to 50 ms on a node that had taken over its neighbour's clients. Switched every 5 s on five machines with 33 GB at 90,000 writes a second, it
took the mean wait for the disk from 1.2 to 1.0 ms on the calmest node, and that of a whole request from 2.4 to 2.7. The long waits coincided with steal and stalls of the host's disk.

**Admitting rows to the row cache by their writes.** A node sees five times as many writes as reads, so it could learn the popular parcels sooner. A model of the cache, with Zipf 0.6 and room for 4.5% of the parcels, gave these hit rates:

| Minute | 2 to 3 | 7 to 10 | 21 to 30 |
|---|---|---|---|
| As built: a read admits its row | 12% | 18% | 22% |
| Every flushed row is admitted too | 17% | 19% | 20% |
| Only rows with two writes in the last five to ten minutes | 14% | 23% | 26% |
| As built, with twice the memory | 13% | 22% | 28% |

The best is 0.05 of 1.3 reads per write. The model's counters were exact and free; real ones would take a fifteenth of the cache and a cache miss per flushed row on five nodes. It was not built.

**Cold caches.** After a restart, the capped node read 13.7 times per write in its first half second under load, 1.5 times in the next, and then 1.2 times, as before the restart. Nothing was changed. Larger filters load for longer, which was not measured.
