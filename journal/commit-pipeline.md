# The commit pipeline

## Problem

A commit's median was 4 to 6 ms above the network's floor, and a slow second did not say where it was slow.
[Earlier attempts](evening-peak.md) could only compare whole runs.

## Stages

Each stage already has a position: received, durable, stable, applied. The protocol thread notes when each moves, which
gives a histogram per stage without a timestamp per transaction. The same record names the stage of a commit gap.

## Forwarding and compression

Forwarding ran on the protocol threads, with its own failure detector, and checksummed every batch again to find its position.
In the transport it uses the route table and needs no positions: when a forwarder fails, the last 150 ms are sent again, and the
log drops the duplicates. Outcomes now go from the applier straight to the SQL loops. Neither change shows in the table below
("two threads" against `951e4d8`); they were kept for the code that they remove.

## One thread on followers

Merging the network and protocol threads [had been rejected](transport-cpu.md) because of the sequencer's load. So the socket now
moves: the protocol thread serves it, except on the sequencer and above 64 MiB/s.

`tests/benchmarks/commit_stages.py stages --parcels 1000000 --duration 12 --skip-check` at `10bfd65`: 60,000 writes a second
over TLS on an otherwise idle 32-core virtual machine, three alternating rounds. The first round had 0.7 to 2.2 processors
of steal, and the last under 0.1. Stages are the means of an east node in the last round.

| | Median second's p50, ms | CPU per write, us | Submission | Ordering | Log write | Quorum | Apply |
|---|---|---|---|---|---|---|---|
| `951e4d8` | 19.6 / 17.4 / 16.8 | 224 / 208 / 210 | | | | | |
| Two threads | 17.2 / 17.0 / 16.9 | 214 / 219 / 217 | 0.44 | 14.16 | 0.97 | 0.44 | 0.34 |
| **One thread on followers** | 18.9 / 16.5 / 16.1 | 202 / 210 / 205 | 0.44 | 13.82 | 0.96 | 0.24 | 0.40 |
| And no limit on the cycle rate | 16.3 / 15.7 / 16.0 | 211 / 214 / 216 | 0.41 | 13.55 | 1.01 | 0.22 | 0.34 |

The limit stays: without it the median second's p99 was 77 / 117 / 80 ms, against 35 / 55 / 36. The links' timer still ran on the
network thread in these runs, where a profile showed it at 3% of a follower's time; it has moved since.

**The goal of 2.5 ms above the floor is missed.** East's stages add up to 3.9 ms above 12. The emulator adds 0.4 ms, the sync
and the wait for the previous one 1.0, and the two batch intervals 0.6. The rest is about ten wake-ups. A profile of these threads
is flat: system calls and context switches are half of it, and only certification stands out. Not built: a log thread and an applier that take their
next batches without a round trip through the protocol thread, and direct I/O. By the stages above, each can gain 0.1 to 0.2 ms.

Switching ten variants every second on a machine shared with compilers showed nothing: the noise was 20 ms.

## Fewer batches and wake-ups

At 200 writes a second, a follower's protocol thread used 9% of a core for 1,280 wake-ups, and its log thread 210 us per sync. So on
these virtual machines the count of batches sets the cost, not their entries. A batch also gained nothing from leaving before the previous
sync had ended: it only waited at the disk instead of at the sequencer.

One build switched between the variants every 2 or 3 s, in random order, 8 to 12 times each. Each row adds to the one above.
"Three nodes" share an otherwise idle 8-core machine behind the emulator, at 18,000 writes a second; CPU is the sum of their protocol,
network, log and apply threads, in percent of a core. "Five machines" have 8 cores each and carry 60,000 a second.

| Variant | Three nodes: CPU | p50, ms | Median second's p99 | Five machines: west's protocol thread |
|---|---|---|---|---|
| Before | 184 | 16.3 | 31.2 | 41 |
| **Batches every 0.8 ms instead of 0.4; deferred events; no wait before sending** | 151 | 16.1 | 30.5 | 36 |
| **Fewer acknowledgements to nodes that have a nearer quorum** | 146 | 15.8 | 27.5 | 34 |
| **No compression below 4 KiB**, which exempts submissions | 141 | 16.1 | 30.1 | 32 |
| Reports leave up to 2 ms early, behind a block. Not kept | 138 | 15.9 | 29.7 | 31 |
| No cycle limit on followers | 136 | 15.8 | 27.4 | 31 |
| **No cycle limit at all** | 140 | 16.0 | 27.6 | 31 |

An earlier run separated the first step: the interval alone took the CPU from 194 to 174, and deferred events to 167. With 1 ms it was 157, at
0.2 ms more ordering time. Deferred events are the arrival of a submission and the end of an apply task: under load they wait for the next
packet instead of waking the protocol thread. The applier has a second task queued, so that it does not wait for that.
On the five machines, the latencies of all variants were within the noise of 1 ms.

The cycle limiter is gone. It no longer saved anything, because the batch interval now limits the same wake-ups.

## Time slices

A scheduler trace showed the pipeline's threads waiting up to 4 ms, one timer tick, behind flushes and SQL loops, although half of the processors
were idle. The method is the same, with three nodes and 0.3 processors of steal:

| Scheduling | p50, ms | Median second's p99 | Sum of east's stages |
|---|---|---|---|
| Unchanged | 19.5 | 35.5 | 17.5 |
| **Slices of 0.1 ms for the protocol, network, log and apply threads** | 18.9 | 36.5 | 17.0 |
| Those threads at nice -10, which needs a privilege | 18.8 | 34.4 | 16.9 |
| Flushes and merges in `SCHED_IDLE` | 19.3 | 38.0 | 17.5 |
| Both slices and `SCHED_IDLE` | 19.1 | 37.1 | 17.2 |

I had expected the p99 to fall, and only the median did. On five machines with idle cores, slices changed nothing.

## What packet loss costs

Nothing that can be measured. Every block of the stream carries parity on each hop, submissions and forwarded batches included. A lost
acknowledgement is replaced by the next, 0.8 ms later, and every node but west has a fourth one to spare. Three nodes at 12,000 writes a second:

| Loss | Retransmitted packets per second | p99 in east, central and west, ms |
|---|---|---|
| 0 | 0 | 31.6, 29.3, 41.0 |
| 0.1% | 0 | 35.1, 32.8, 48.9 |
| 1% | 0 | 30.2, 29.4, 41.5 |
| 0.1%, data directories in memory, on another machine | 0 | 20.1, 19.6, 28.4 |

The tail is the virtual disk and the scheduler.

## The floor of the median

At 200 writes a second, where nothing queues, east's median is already 2.4 ms above its 12 ms: 0.55 for the client and the SQL, 0.75 for the
emulator and four hand-offs, 0.7 for the sync, and 0.3 for the other stages. So 2.5 ms under load would leave 0.1 ms for all batching. With the
data directories in memory it is 2.6 ms at 12,000 a second.

A sync of 9 kB took 500 to 1,000 us and 120 to 200 us of CPU on a busy machine, buffered or with `O_DIRECT` and `O_DSYNC` alike, so direct I/O was not built.

## Not built

| Idea | Why not |
|---|---|
| Apply a stable entry before the node's own sync | It would hide a slow local disk, but revalidation, backups and forced recovery rely on the log holding all that is applied |
| Start a segment without its five syncs | They take [3 ms](log.md) every 4.6 s at the peak, so they delay fewer than 0.1% of the commits. The header needs the end of the previous segment, so they cannot be done ahead |
| Replace the forwarder's resend by the follower's fetch | One of five retransmitters would go, but the nearest donor is the failed forwarder. The others act on different losses: of a block, of a submission in a dropped queue, of a log range and of a snapshot chunk |
| One failure detector | Three remain, with different evidence: a direct link's packets choose the route, a peer's packets on any route start an election, and answered heartbeats decide the view. [Failover](failover.md) has the reasons |
