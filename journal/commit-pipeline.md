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

[The alternating runs](measurements-before-0.4.0.md#this-release-against-earlier-ones) show parity at best, on a disturbed host. The pipeline's threads took 67 / 73 / 75 us per write against 66 / 80 / 83, and SQL
116 / 114 / 114 against 110 / 112 / 108. Each run also took 14 s longer to set up. The logins were the cause: in one traced pair on a busy machine they took 28.6 s against 16.4, while the load took 11.0 s against 18.2. Four client threads opened 510 connections each to the west, and the [second barrier](unlogged-barriers.md#logins) adds 21 ms to every one. It is needed, so the benchmark now uses twelve threads, which is no gain of the server.


## Every hop

The stages above cannot separate a peer's sync from a link. A temporary build therefore wrote the time of each event of every batch, and each client's latency, to shared memory; all processes have
one clock. It switched variants every 0.5 s in random order. The commit "Add temporary switches and an event trace to the commit pipeline" holds it, without the variant that the west clocks.
All runs had five nodes on one disk of an otherwise idle 32-core virtual machine, and skipped the data check. Each column is one run; the last two mix several variants.

| West, p50 / p99 in ms | 60,000/s, 10 million parcels, 130 s | 120,000/s, 3 million, 80 s | Full size, 25,000/s, 7.5 million, 35 s |
|---|---|---|---|
| The oldest submission waits for its message | 0.5 / 1.0 | 0.6 / 2.3 | 0.4 / 1.5 |
| To the sequencer, above 10 ms | 0.5 / 1.1 | 0.9 / 6.3 | 0.4 / 1.4 |
| Between two batches | 1.1 / 1.4 | 1.1 / 4.1 | 1.1 / 2.2 |
| Certification | 0.1 / 0.4 | 0.3 / 1.8 | 0.1 / 0.3 |
| Back, above 10 ms | 0.9 / 1.5 | 1.4 / 8.5 | 0.6 / 1.5 |
| From the arrival until stable | 0.8 / **4.4** | 1.8 / 9.6 | 1.1 / **5.7** |
| Meanwhile: the previous sync, and its own | 0.1 / 1.9, 0.4 / 2.3 | 0.2 / 3.6, 0.6 / 3.7 | 0.1 / 2.7, 0.5 / 2.9 |
| Apply | 0.2 / 0.9 | 0.6 / 4.7 | 0.1 / 0.4 |
| A plain read, for the client and the SQL loop | 0.5 / 1.2 | 1.2 / **87** | 0.9 / 2.5 |
| Write p99 in east, central and west | 20.0, 19.3, 29.3 | 164, 106, 189 | 21.1, 20.5, 30.0 |
| Steal, processors | 0.06 | 0.20 | 0.02 |

**The roofline.** The medians add up to 24.3 ms, and the two waits for an interval spread that by 1 ms each way. In the sixth of the first run without a flush or merge, the median window's p99 was 17.6 ms in the east and 26.1 in
the west; with them, 19.1 and 28.0. The west has no spare acknowledgement: it needs its own and both of central's, because east's arrive 11 ms later. No protocol makes it insensitive to one of those
three nodes. The other sites need three of four.

**Loss costs nothing.** Parity left 2 to 16 retransmitted packets per run on all links. Without loss the p99 was within the noise at both rates.

**At 120,000 a second the SQL loops queue** whenever five nodes flush and merge together, which takes three to five processors. Without those, the median window had 33 and 40 ms in one run, and 24 and 34 in another. In the
second, the disk also had a sync p99 of 35 ms, and the whole run 178, 106 and 301 ms. A run with four loops per node had 98, 92 and 90.

**At full size** a write cost 1.47 disk reads, tracking and merges included. Reads had a p99 of 2.5 ms, so the 12 to 22 ms of [separate machines](separate-machines.md) do not come from the number of reads. That leaves
their network, their disks and their steal time, which this machine cannot tell apart.

### Designs

The p99 is that of the median window, in ms. Variants that should be equal differ by about 0.5 ms at 60,000 a second, and by 10 ms at 120,000.

| At 60,000/s | East, without and with | West | Verdict |
|---|---|---|---|
| **Replays start on arrival** | 19.8, 19.2; 20.7, 21.5 | 28.6, 28.8; 29.9, 30.6 | The median of depot counters was 0.6 to 0.9 ms above that of scans, and is now 0.2 to 0.3. No gain in the overall p99 |
| The west's message triggers each batch | 19.8, 19.8 | 28.6, 29.1 | Its median gains 0.2 ms |
| That, early replays, and one message per batch from every node | 19.8, 20.1 | 28.6, 28.3 | Saves no CPU either |
| The west sends every 0.25 ms | 21.5, 20.6 | 30.6, 29.4 | Its median gains 0.4 ms for 2 us per write. Not kept: a node does not know that it is the farthest |
| All send every 0.4 ms, with batches every 0.7 ms | 19.3, 19.0 | 28.3, 28.1 | Costs 9 us per write |
| Direct I/O for the log | 19.8, 19.4; 19.3, 19.9 | 28.6, 28.2; 28.3, 28.6 | Saves 1 us |
| Table writes of 64 KiB instead of 256 | 19.1, 19.3 | 27.9, 27.8 | |
| Freeing files by 256 KiB instead of 2 MiB | 21.5, 20.7 | 30.6, 30.3 | Freeing nothing at all gave 21.1 and 31.4 |
| One sync per spare segment instead of 256 | 21.5, 21.4 | 30.6, 30.8 | |
| `SCHED_IDLE` for flushes and merges | 19.1, 19.8 | 27.9, 28.5 | |
| `SCHED_FIFO` for the pipeline | 19.1, 22.7 | 27.9, 31.3 | Reads go from 1.3 to 6.6 ms |
| Short slices for the SQL loops | 19.1, 18.7 | 27.9, 28.0 | |
| `epoll_pwait2` instead of two calls | 19.8, 19.5 | 28.6, 28.6 | Saves no CPU |
| Flushes and merges suspended, as a bound | 21.5, 18.2 | 30.6, 28.3 | The only large effect |

The rows that start from 21.5 are of one run with two processors of steal, whose whole p99 was 32.6, 31.5 and 43.8 ms.

| At 120,000/s | East | West | Verdict |
|---|---|---|---|
| Batches every 2 ms | 38, 36; 50, 39 | 53, 45; 60, 51 | The best candidate. It costs 1.3 ms at lower rates, so it needs a signal of processor shortage, which was not built |
| A processor for each SQL loop | 50, 45 | 60, 56 | Their wait for a processor falls from 16 to 1 us per write, and the pipeline's rises |
| No forwarding; no compression | 38, 56; 38, 53 | 53, 55; 53, 55 | |

An early replay needs a timestamp that follows its arrival. A batch per arrival would be too small to compress, so the open batch's timestamp advances instead, unless a row that one of its
entries has read would expire. Write-sets then join the same batch. Certifying those on arrival too was not built; it takes 0.1 ms.

### Wrong guesses

- A truncation blocks this disk for 0.5 ms per MiB, so we blamed the removal of merged files for the slow syncs. Suspending it changed nothing.
- The worst two seconds of a run at 120,000, with a p99 of 270 ms, had every node's `storage-memory` thread busy. A profile of a shorter run showed `MADV_COLLAPSE` there, so we paced that. The two seconds remained, about
  60 s after each start: the time of the row cache's sweep for the load's discarded fragments. It now takes up to 128 steps, 0.2 s apart. That change was not measured in a cluster.

### CPU

The applier descended the tree twice for each key, once only to prefetch. Using the first descent's leaf took `storage_benchmark` from 0.91 / 0.80 to 0.57 / 0.60 us per write-set in simultaneous pairs, and five appliers from 14 or 15 to 12 or 13 us per
write at 60,000 a second, and from 10 to 8 at 120,000. The rest at 60,000 is 43 us for the protocol and network threads, 12 to 14 for the log, and 13 to 19 for flushes and merges. The kernel has 46% of the first and 88% of the second, and
compression 10% of the first. **The pipeline's cost was not halved;** no variant above saved more than 2 us at that rate.

## The price of longer batch intervals

With compiled requests, the protocol, network, log and apply threads take 58 of a write's 138 us at the peak, and flushes and merges 10. A profile by thread found nothing that one change could remove. At 40,000 writes a second on a busy machine, in us per write:

| Part | Four followers | Sequencer | Five logs | Five appliers |
|---|---|---|---|---|
| Sleeping, and waking other threads | 4.3 | about 1.8 | 4.3 | 1.4 |
| Sending and receiving datagrams | 2.7 | 1.0 | | |
| Zstandard; encryption | 1.9; 0.9 | 1.4; 0.4 | | |
| Certification; insertion | | 1.5 | | 4.1 |
| All | 17.4 | 9.6 | 7.4 | 7.5 |

Five nodes with 3 million parcels then ran at 60,000 writes a second on an otherwise idle 32-core virtual machine, and switched between these variants every second, nine times each. Cells are medians. The p99 is over all sites, so it is mostly the west's.
In the second run the host withheld six processors.

| Variant | Those four threads, us per write | Write p50 / p99, ms | Second run: us | p99 |
|---|---|---|---|---|
| **Batches every 1 ms** | 58.0 | 15.4 / 24.6 | 56.5 | 38.4 |
| Every 1.5 ms | 49.4 | 16.0 / 25.2 | 54.5 | 38.1 |
| Every 2 ms | 44.1 | 16.6 / 26.0 | 50.5 | 39.7 |
| 1.5 ms, and the west's one message per batch triggers it | 48.3 | 16.1 / 25.6 | 53.3 | 37.9 |
| That, and submissions below 16 KiB are not compressed | 47.5 | 16.0 / 25.5 | 51.6 | 37.6 |
| That, and the other nodes submit every 1 ms | 46.4 | 16.3 / 25.6 | 51.8 | 38.4 |
| 2 ms, with the trigger and without that compression | 42.9 | 16.6 / 26.5 | 49.5 | 39.4 |

**The aim of 45 us with flushes and merges is missed.** Each 9 to 10 us cost at least 0.6 ms. The west's p99 is 25.5 against a target of 27, and even 2 ms would leave the servers at about 122 us against 100. So the interval stays at 1 ms.

I had expected the trigger to pay for 1.5 ms, since the west then waits for one interval instead of two. It gains nothing. The median rises by twice the added wait, presumably because a larger batch takes longer in every stage.

Zstandard's parameters, on 500 captured batches of 16 kB:

| | Share of the bytes | Compression; decompression, us per entry |
|---|---|---|
| **Level 1** | 0.65 | 1.20; 0.28 |
| With matches of 7 bytes and a hash table of 1,024 entries | 0.67 | 0.84; 0.27 |
| Entropy coding almost alone | 0.79 | 0.36; 0.25 |
| Level -1, without entropy coding | 0.86 | 0.96; 0.09 |

None saves 1 us per write, and each sends more packets.
