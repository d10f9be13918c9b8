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

`tests/unit/benchmarks/commit_stages.py stages --parcels 1000000 --duration 12 --skip-check` at `10bfd65`: 60,000 writes a second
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

At 60,000 writes a second the protocol, network, log and apply threads of five nodes use 4.2 cores, and at 120,000 the same. So the
number of batches sets their cost, and the entries hardly count.

**The roofline.** The work per entry is about 13 us per write: 7.5 for five insertions, and about 2 each for certifying, for compressing
and encrypting, and for encoding and decoding. A batch needs at least seven wake-ups on each node (its arrival, three for the
sync, the sync's end, the deciding acknowledgement and the applier), a sync and four datagrams. These virtual machines spend about 0.7 ms
per node on that, so 1,000 batches a second cost 57 us per write at the peak. The profile is flat: of a protocol thread's time, sending
is 16%, waking others 9%, `epoll` 7% and receiving 5%. Only fewer batches change it much, and they add latency.

| Change | Why |
|---|---|
| Batches a twelfth of the round trip apart, at most 1 ms, on a microsecond timer | 0.4 ms had been rounded up to 1 ms or the next packet, whichever came first |
| No limit on network cycles, and no compression below 4 KiB | The interval limits the same wake-ups, without sleeping on an acknowledgement's path |
| Submissions and apply results wait for the next wake-up, behind a timer that each step moves | Under load the timer rarely fires |
| A second apply task | The applier does not wait for that result to be taken |
| Scheduler slices of 0.1 ms for these threads | On 12 busy processors, the mean wait per wake-up fell from 250 to 80-110 us for the log, and from 380 to 210-250 for the applier. The protocol thread, which uses its share, gained nothing |
| Four acknowledgements per round trip to a node for which the last 200 were redundant | Protocol threads at 87 / 87 / 82% of a core against 88 / 93 / 86, at 12,000 a second on a shared machine. The receiver decides, so no node needs the others' distances |
| Reads of an unchanged catalog skip the conflict index | Not measured alone; all certification is 6.5% of the protocol threads |

Within one site the interval stays 0.4 ms. Three nodes on tmpfs, in a closed loop on a shared machine, went from 1,968 / 2,296 / 1,644 writes a second (8ca1328) to
2,304 / 2,570 / 2,850 with 3 connections, and from 13,300 / 18,400 / 17,400 to 19,200 / 20,000 / 26,100 with 48. Those builds differ in other work too.

## Measurements

One build switched between the variants every 1.2 to 1.5 s, in random order, five to eight times each, at 60,000 writes a second on 3 million parcels and one disk.
It lacked the second apply task and the sparse acknowledgements, and had short slices only where named. In the quiet run the host stole 0.01 processors.
Variants that should be equal differ by 0.5 ms and 8 us.

| Quiet run | East's p50, ms | p99 of the median window, by site | CPU per write, us | Of that, these threads |
|---|---|---|---|---|
| **Batches every 1 ms** | 15.9 | 18.3, 18.0, 27.6 | 188 | 70 |
| Every 1.5 ms | 16.4 | 19.2, 18.8, 27.8 | 172 | 60 |
| Every 1 ms, submissions every 0.2 instead of 0.4 | 15.8 | 18.4, 18.1, 27.9 | 196 | 74 |
| Every 0.7 ms, and 0.2 | 15.7 | 19.0, 18.8, 28.7 | 220 | 84 |
| No forwarding within east | 15.7 | 17.8, 17.6, 26.5 | 182 | 70 |
| **Short slices** | 15.9 | 17.8, 17.7, 27.0 | 187 | 72 |

| With 1.1 processors of steal | East's p50, ms | West's p99 | CPU per write, us | These threads |
|---|---|---|---|---|
| Every 0.4 ms, no deferred events | 16.9 | 34.3 | 216 | 82 |
| Every 1 ms, no deferred events | 17.5 | 36.5 | 212 | 74 |
| **Every 1 ms** | 16.8 | 33.6 | 200 | 72 |
| Every 2 ms | 18.6 | 33.8 | 176 | 57 |
| Applying on the protocol thread | 17.5 | 34.9 | 189 | 64 |
| No network thread on the sequencer | 16.8 | 34.9 | 199 | 66 |
| Both | 17.1 | 33.2 | 194 | 60 |
| No compression | 16.8 | 33.3 | 198 | 69 |

The two designs with fewer threads were temporary patches, and were not kept. Applying on the protocol thread delays every acknowledgement behind 0.15 ms of insertions,
and behind the storage's page faults. A sequencer's single thread would be about 70% busy at the peak. **120 us per write is out of reach this way:** SQL alone takes 102.

## The slowest 1%

`commit_stages.py tail` reads the stages of the slowest 1% of one sampled commit per batch. That sample is the batch's oldest, and often a replay, which waits for one more batch.
In the west, in ms:

| | Submission | Ordering | Log write | Quorum | Apply |
|---|---|---|---|---|---|
| 60,000/s, mean | 0.48 | 22.8 | 0.69 | 0.24 | 0.30 |
| Slowest 1% | 0.8 | 24.2 | 1.1 | 1.6 | 0.8 |
| 120,000/s, mean | 0.76 | 26.8 | 2.5 | 1.6 | 1.5 |
| Slowest 1% | 1.4 | 34.4 | 3.2 | 2.8 | 2.2 |

At the peak no stage stands out any more. Following them led to [second round trips](conflict-prediction.md), [new segments](apply-before-sync.md#new-segments) and the slices.

At 120,000 a second the client sees a p99 of 84 ms where these stages add up to 44, and plain reads have 29. The servers use 17 of their 23 processors, every wake-up
waits 0.1 to 0.2 ms for one, and each SQL loop is 72% busy. Four loops per node, SQL at niceness 5 and batches every 2 ms all stayed within the noise, at 80 to 115 ms; the best
separate run had 51, 59 and 56 ms, and saturated at 157,000. **The target of 40 ms is missed**, and 90 of the 144 us per write are SQL. 250,000 a second would need 92 us in the servers and 32 in
the client, which takes 40 to 57.

## Against 0.2.0

[The alternating runs](measurements-of-earlier-releases.md#040-against-earlier-releases) show parity at best, on a disturbed host. The pipeline's threads took 67 / 73 / 75 us per write against 66 / 80 / 83, and SQL
116 / 114 / 114 against 110 / 112 / 108. Each run also took 14 s longer to set up. That was not traced; the two barriers of each of the 10,200 logins are one candidate, and the load is another.
