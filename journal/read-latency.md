# The slowest reads

## Problem

A cached read needs no network and takes 0.6 ms. Yet on an idle 32-core machine at 60,000 writes a second, its p99 was 11 to 22 ms, against a target of 2 ms.

## Wrong guess: the SQL loops stall

We expected mutexes shared with flushes, allocator purges, TLB shootdowns or page faults, and traced the scheduler and every loop iteration with `perf`. Three nodes ran on 8-core virtual machines, each with five processors, three SQL loops, 2,040 TLS connections, and its own client on the other three processors.

Long iterations were blocked for at most 0.05% of the loops' time. With cached rows that was the kernel's `mmap` lock. Under a 1.2 GB memory cap, with 2,300 to 3,400 page faults and about 1,000 TLB interrupts a second, it was at most 0.03%. The remaining long iterations were ordinary requests, up to 128 at once, or were preempted. The loops waited for a processor 13 to 14% of the time, most often behind each other.

On those machines the p99 followed the host's steal time, with one binary and one load:

| Steal, of 8 processors | 0.07 | 0.36 | 0.82 |
|---|---|---|---|
| Read p99, ms | 2.1 to 3.0 | 3.7 to 6.9 | 7.7 to 11.2 |

## Scheduling changes

One run switched the settings in random order every half second, at 15,000 writes a second per node and a steal of about 0.3. The figures are the percentage of reads above 2 ms on each of the three machines.

| Setting | Reads above 2 ms | Cost |
|---|---|---|
| Unchanged | 9.3, 3.3, 7.4 | |
| Poll for 100 us before sleeping | 8.1, 3.8, 9.4 | 30 to 38 us more per write |
| Look for requests after every four completions | 8.4, 3.1, 7.6 | |
| Time slices of 300 us for the SQL loops | 9.2, 4.0, 8.5 | |
| Flushes and merges in `SCHED_IDLE` | 7.2, 3.3, 7.4 | They can starve |
| One processor per client thread | 8.7, 3.1, 5.6 | |
| The last two, and short slices for all other busy threads | 5.4, 2.8, 5.5 | 2 to 4 us more |
| `SCHED_FIFO` for servers and clients, as a bound | 2.9, 1.6, 4.0 | 4 to 10 us more, and a privilege |

None was kept. Even the bound left a p99 of 2.4 to 3.3 ms. In another run, one processor per SQL loop saved the loops 5 to 6 us per write, cost the node's other threads 2 to 5 us, and did not change the tail.

## The cause on 32 cores

That explained 2 to 5 ms, but not 20. So on the 32-core machine the benchmark recorded each read with its node and its client thread, and we grouped overlapping slow reads into episodes. Of all reads, 1.5 to 3.1% took over 6 ms in an episode that belonged to **one client thread**, and at most 0.07% in one that belonged to one node. The same episodes raised the write p99 to 39 to 82 ms.

The second wrong guess was page faults in the client's growing ledger. Touching its memory beforehand cut the faults from 15,000 to 600 per run, and the episodes stayed. Timing each phase of the client's loop showed no wait at all. For 200 to 300 ms one thread was running, but needed about 110 us per request instead of 40, which is more than the arrivals allow. With each thread on its own processor, only the thread on the last processor had such episodes.

The virtual disk has one queue, and all its interrupts arrive on that processor. `measure.py` gave the last eight processors to the clients, so five nodes' flushes and merges were completed at the expense of one client thread. It now gives the clients the processors with the fewest device interrupts.

These are five consecutive runs of 45 s on one cluster with 10 million parcels. The host was busy, which caused the episodes that span several threads.

| The disk's processor belongs to | Steal, processors | Reads above 6 ms in episodes of one client thread | Of one node | Of several | Read p99, ms | Write p99, ms |
|---|---|---|---|---|---|---|
| The servers | 2.5 | 0.01% | 0.03% | 0.56% | 4.4 | 35 |
| The clients | 2.8 | 0.33% | 0.01% | 0.72% | 6.6 | 39 |
| Nobody | 3.4 | 0.05% | 0.01% | 0.47% | 3.7 | 38 |
| The servers | 2.2 | 0.02% | 0.01% | 0.03% | 2.6 | 33 |
| The clients | 4.6 | 0.52% | 0.03% | 2.99% | 12.0 | 57 |

The servers do not suffer from that processor, presumably because their threads sleep often and wake up elsewhere. This corrects the measurement; it does not make the product faster. It may also explain some of the slow seconds that [evening-peak.md](evening-peak.md) attributes to the disk.

On a quiet host, four runs of 30 s with the old placement had a read p99 of 2.2 to 3.3 ms, and the best of them had no episode. What remains is the wait for a processor, on the client and on the server, and up to 0.4 ms of the client's own polling.
