# The evening peak

## Problem

The target is a write p99 of 50 ms at 60,000 a second. The network's floor is 12, 12 and 20 ms, and at
25,000 a second the first version reached a median of 17, 17 and 26 ms. At 60,000 the median stayed
there and the tail did not: a 5-minute run had a p99 of 125 ms, set by 35 mostly consecutive seconds.

## Where the time goes

CPU per thread at 60,000 a second, in percent of a core:

| Thread | Sequencer | Follower |
|---|---|---|
| SQL loops, each of three | 39 | 39 |
| Protocol | 42 | 23 |
| Peer network | 37 | 25 |
| Apply | 12 | 11 |
| Log | 11 | 11 |
| Reruns | 14 | |

No thread is saturated. The protocol, network and log threads cost mostly per wake-up, not per
transaction: the followers' shares were 27, 27 and 13 at 110,000 a second. CPU per write therefore falls
from 356 us at 25,000 a second to 122 us at saturation. The SQL loops are the part that grows, at 75 to
87 us per write, of which 39% is the kernel's TCP path.

## First attempts

| Change | Result |
|---|---|
| Eight client threads instead of three | p99 249 ms to 55 ms in consecutive runs on a shared machine. **The load generator was the largest source of the tail**: its threads were 93% busy |
| A lock-free inbox for submissions | The mutex was 80% of the SQL loops' lock waits. Its effect on p99 was not measured alone |
| Zero-filling log segments in 32 KiB writes | Syncs walked whole 1 MiB folios, a quarter of the log thread's time. Not measured alone |
| Timers with microsecond precision | Written and dropped unmeasured |

All server changes since the baseline together cut CPU per write by 10% and did not move the p99
outside the spread of three runs (40 to 172 ms before, 50 to 162 ms after).

## Wrong guess

Read p99 was as bad as write p99, so we blamed stalls of the SQL loops, and looked there for half an
hour. A saturated client delays reads and writes alike. Per-thread CPU of *every* process should have
been the first measurement.

## The tail was the disk

Two experiments found it. A temporary trace of every event-loop iteration above 8 ms showed the log
threads of all five nodes waiting 80 to 120 ms at the same moments, without using CPU. And with the data
directories in memory (2 million parcels), the p99 was 19, 19 and 29 ms, and that of reads 1.7 ms.

So we measured what delays a sync. Five threads each write 16 KiB and sync once a millisecond, for 3 or
4 s, on ext4 mounted with `discard`. Two runs each; other work wrote about 15 MB/s.

| Beside the syncs | p50 ms | p99 ms |
|---|---|---|
| Nothing | 0.36 / 0.42 | 1.8 / 1.9 |
| Nothing, but the files are extended instead of overwritten | 0.83 / 1.10 | 10.8 / 3.2 |
| A new file at 250 MB/s, in 256 KiB pieces | 0.69 / 0.38 | 2.6 / 1.4 |
| The same in 1 MiB pieces | 1.43 / 0.54 | 3.3 / 2.3 |
| A new file as fast as possible, one run | 1.67 | 67 |
| Unlinking 64 MiB every 0.4 s | 0.31 / 0.46 | 10.9 / 18.6 |
| Freeing the same bytes by truncating 4 MiB at a time | 0.39 / 0.44 | 3.3 / 2.9 |

The volume is harmless; bursts and deletions are not. An earlier series had blamed the volume (p99 26
to 54 ms at 250 MB/s), but each of its runs began by truncating the previous run's file. The replicas
make it worse: they hold the same data, so they rewrote their last level together, and then deleted it together.

Everything that writes or frees blocks is now paced:

| Work | Change |
|---|---|
| Evicted log segments | Unlinked while open, then truncated by 2 MiB every 25 ms |
| The spare segment | Filled in 256 KiB pieces at 1.25 times the log's rate, instead of 5 MiB every 200 ms |
| Flushes, compactions, obsolete table files | Rates that grow with the backlog, and fewer compactions (`storage-cpu.md`) |
| Replaced databases and finished checkpoints | Truncated over up to a minute |

The first three together took a 4-minute run from 125 to 54 ms on a machine that other work shared.
[One at a time](#each-change-switched-off), only the first still shows.

Not adopted: direct I/O for the log (p50 0.56 and 0.32 against 0.64 and 0.47 ms, the same p99, and
catch-up would lose the page cache), and dropping the sync marker (0.02 to 0.17 ms, but it is what tells
damage from a torn tail). Recycling segments would save the zero fill, but only once retention is full.

## Two round trips set the far site's p99

With a quiet disk, west's p99 stayed near 47 ms even at 25,000 a second: twice its median. So about 1% of
the writes took two round trips. By arithmetic, true conflicts are 0.3% at the peak. Many others were resends that reached a node
before it had applied the original: they lost certification and were forwarded, only to learn of the
duplicate key. Their median in central was 30 ms against 16 for scans. The rejection entry is itself a
barrier, so the origin now reruns the statement locally and answers at once if it changes nothing.

## Knobs that did nothing

Consecutive runs of one binary saturated at 161,000, 164,000, 196,000 and 244,000 a second, because the
host is shared. Separate runs therefore cannot show a 5% effect. We switched each setting every 2 s
within one run instead, through a shared memory page, six rounds at 60,000 a second with data in memory.
Medians:

| Setting | p50 ms | p99 ms | Cores |
|---|---|---|---|
| Unchanged | 16.2 | 30.0 | 18.0 |
| Timers with microsecond precision (`epoll_pwait2`) | 16.4 | 31.5 | 18.6 |
| The same, with batches every 200 us instead of 400 | 16.3 | 31.2 | 18.5 |
| Batches every 1,000 us | 17.1 | 34.0 | 17.2 |
| No limit on the network thread's cycles | 16.1 | 31.7 | 18.5 |
| Network cycles of 500 us instead of 250 | 17.4 | 28.4 | 17.8 |
| SQL loops sleep up to 250 us, so that nobody wakes them | 17.0 | 29.5 | 18.3 |
| Clients poll every 400 us instead of 200 | 16.9 | 31.6 | 18.1 |

None was kept. Wake-ups are 17% of all samples, and we had expected the sleeping loops to save a third
of that; a timer costs this virtual machine about as much as the wake-up that it replaces. Precise timers
and no batch interval made no difference on one or three nodes without delay either (three runs each at
1, 4 and 16 connections per node). Shorter scheduler slices, in one separate run, were no better. For
the same reason the network and protocol threads were not merged: on the sequencer they add up to 115%
of a core at 140,000 a second.

## Processors

The same method on an otherwise idle machine, 10 million parcels, means of 12 and 6 rounds:

| Placement | SQL CPU per write at 60,000/s | Saturation |
|---|---|---|
| The kernel's choice | 90.5 us | 124,000/s |
| Five processors per node, seven for the clients | 82.7 us | 140,000/s |
| **24 for all nodes, eight for the clients** | 85.9 us | 140,000/s |
| One per SQL loop, two for a node's other threads | 78.9 us | |

The benchmark now keeps the clients on their own processors, as real clients are; the product pins
nothing. Four or five SQL loops per node instead of three gave a p99 of 99 and 193 ms at 125,000 a second
against 87 ms, but the host took processors away in those runs, so the default stayed.

Prefetching a connection's session and stack showed 1 to 3% here, and we dropped it. A version that also
covers the transaction, compared in simultaneous pairs, saves 8% of the loops' user time and was kept
(`storage-cpu.md`).

## The roofline

Per write at 150,000 a second, 32 processors allow 213 us. From a profile near that rate:

| Stage | CPU per write | Floor, and why it is not reached |
|---|---|---|
| Kernel TCP, client and server | 65 us | 3.0 segments per request were counted: request, reply, and the client's acknowledgement. Only fewer, busier connections would lower it |
| SQL, user space | 35 to 60 us | Cache misses: a connection is used every 60 to 170 ms and a parcel at random |
| Flush and compaction, five times | 20 to 25 us | 1.4 us per node for sorted ingestion alone |
| The rest of the client | 14 us | Half is libpq |
| Protocol threads, five | 12 us | Certification is 2 us of it |
| Peer network threads, five | 10 us | Each packet is encrypted once per destination |
| Apply, five times | 10 us | 1 us per node with a warm cache |
| Log, reruns, emulator | 8 us | |

That is 175 to 205 us, so 150,000 a second needs 80 to 95% of the machine, and whether its p99 stays
under 100 ms depends on the host's other tenants. Latency is 4 to 5 ms above the network's floor: 0.6 ms
for the client and the SQL, about 1 ms for the sync, and the rest in some twenty thread hand-offs and
batch boundaries, of which no single one showed in the table of knobs.

## Most slow seconds are the hypervisor

After all of the above, one binary's p99 over minutes was 36 ms in one run and 115 ms in the next. We
guessed the shared disk again, and traced every event-loop iteration of 8 ms or more, with its stacks, from
outside the process. In the good run the longest sync in 190 s took 32 ms. In the bad one the median itself
rose to 45 ms for half a minute at a time, in every stage at once, and the samples sat on the instruction
after an interrupt to another processor. Sampling `/proc/stat` beside each second explained it. These are
the seconds of one 110 s run at 60,000 a second:

| Processors that the host withheld | Seconds | Median p50, ms | Median p99, ms | Seconds with p99 over 50 ms |
|---|---|---|---|---|
| Under 0.5 | 29 | 18 | 35 | 0 |
| 0.5 to 4 | 15 | 25 | 54 | 9 |
| 4 to 7 | 33 | 36 | 67 | 32 |
| Over 7 | 32 | 64 | 134 | 32 |

A commit passes about 23 hand-offs between threads, four of them inside the emulator, and each waits
whenever the host has descheduled that processor. `quorate-bench` now reports steal time per second, which
should have been there from the start. It does not show the other way in which neighbours slow a run: with
no steal at all, CPU per write at 150,000 a second varied from 105 to 147 us, presumably through shared
cores and caches.

Fewer hand-offs do help under steal. With the transport on the protocol thread, six of them disappear. Two
clusters ran side by side at 30,000 a second each:

| Steal, processors | p50 ms, two threads | One thread | CPU per write, two threads | One thread |
|---|---|---|---|---|
| Under 0.1, three pairs | 16.9 / 17.7 / 17.2 | 16.3 / 17.0 / 16.9 | 220 / 237 / 238 us | 195 / 219 / 230 us |
| 2 to 4, three pairs | 33.3 / 28.9 / 26.0 | 28.0 / 27.5 / 22.8 | 222 / 263 / 255 us | 220 / 253 / 240 us |

It was not kept, because on separate machines that one thread of the sequencer was 79% busy at the peak
([transport-cpu.md](transport-cpu.md)).

## Page faults

The same trace showed SQL loops stalling for 15 to 150 ms in the kernel's page clearing. The heap uses huge
pages, and this hypervisor backs a page only when it is first touched, so one fault took up to 20 ms. A
physical machine has a milder form of it when the kernel compacts memory to find a huge page. The applier
had the same stalls in the first table of recent rows after a start, the only one that was not prepared.

Milliseconds that five nodes spent clearing pages, in 20 s at the peak after a restart:

| | SQL loops | Appliers | Background threads that now take the faults |
|---|---|---|---|
| Before | 622 | 4,460 | |
| The heap grows by blocks that a background thread has touched | 12 / 0 | 8,250 / 4,518 | 25,244 / 3,046 |
| **And the active table is touched up to 64 MiB ahead** | 0 | 12 | 28,834 |

Most of the last column is probably the row cache's reload, which always ran in the background. Never returning
freed pages to the kernel changed nothing. `MADV_POPULATE_WRITE` was not used, because it holds the lock
that every new fiber's `mmap` needs. The gain is in the first minute after a start or a rise in load; in the
steady state of the next table it is nil.

## Each change switched off

One run of 576 s at 60,000 a second switched one change off for 12 s at a time, in random order, six times
each. Seconds with more than 0.2 processors of steal are left out, which leaves 41 to 61 per row. The whole
run had a p99 of 36 ms (east 32, central 31, west 44).

| Switched off | Median second's p99, ms | 90th percentile | Seconds over 50 ms, of all 72 | SQL CPU per write, us |
|---|---|---|---|---|
| Nothing | 30.6 | 38 | 1 | 96 |
| Gradual freeing of evicted segments | 28.9 | **83** | **17** | 99 |
| Pacing of the spare segment | 29.6 | 37 | 4 | 102 |
| Pacing of flushes and compactions | 31.4 | 40 | 5 | 96 |
| The local rerun of a resend | 29.6 | 36 | 0 | 97 |
| The files' filters for scans | 32.3 | 40 | 6 | **108** |
| The recent tables' filter | 31.0 | 37 | 2 | 99 |
| The heap's reserve | 30.4 | 38 | 1 | 98 |

So freeing 64 MiB at once was nearly all of the disk's tail, and the two other kinds of pacing are worth a
few slow seconds at most. The resend's rerun cannot show here, because it affects west's p99 and these
seconds cover all sites.

## Above 125,000 a second

With 1 million parcels, single sites had shown 138 to 334 ms at 60,000 a second. That did not recur without
steal (24 to 35 ms). What does recur, at 125,000 and more, has two causes:

- **A node has 2,040 connections.** At 30,000 writes a second they are all busy once a write takes 68 ms.
  Further arrivals wait in the client, reads too, and west gets there first.
- **A wait over 40 ms costs more.** The kernel then acknowledges the request in a segment of its own, and
  `recv` grew from 5% to 16% of the SQL loops. Its timer cannot be lengthened. So the cluster has two stable
  states near its capacity, with medians of about 20 and over 50 ms, and a compaction can tip it into the second.

Switched every 3 s within one run at 140,000 a second, six rounds:

| Scheduling | p50 ms | Median second's p99, ms |
|---|---|---|
| Unchanged | 21.1 | 38 |
| SQL loops at nice 5 | 19.3 | 37 |
| And 300 us slices for the protocol, network, log and apply threads | 20.7 | 40 |
| Flushes and compactions in `SCHED_IDLE` | 22.8 | 45 |
| All three | 19.1 | 35 |
| One processor per SQL loop | 21.2 | 42 |

At 60,000 a second the same settings were 1 ms slower, so none was kept. Four SQL loops instead of three
made no difference in two alternating pairs at 150,000.

Compressing and relaying the log ([sequencer-bandwidth.md](sequencer-bandwidth.md)) costs 5 to 10% of the
saturation on one machine, where packets are free: 146,000 against 153,000, and 158,000 against 178,000 in a
shorter run. It adds half on separate machines, so it stays.

With 1 million parcels at saturation, the busiest parcel gets 13 reroutes a second, more than its
reservations can serve at three round trips each. Their `COMMIT`s then queued for up to 19 s, and 61 timed out.

## The other slow seconds are the disk after all

Steal did not explain a second kind of slow second, seen on freshly started machines: one commit gap of 80 to 130 ms,
then several seconds of backlog. It ended all six series of rising rates there. We first looked for a complete stall of
the device, polling its counters every 3 ms, and found none in a run that had such a gap. The counters' averages per
second showed it. Medians, at 100,000 and 125,000 a second:

| Seconds | Count | Mean write, ms | Mean flush, ms | Written, MiB/s |
|---|---|---|---|---|
| p99 up to 100 ms, five steps | 50 | 0.26 to 0.43 | 0.15 to 0.25 | 570 to 640 |
| Slower, in the three steps that ended a series | 24 | 3.4 to 7.0 | 1.9 to 4.9 | 400 to 510 |

The disk gets ten times slower while it is given less to write, which looks like the host throttling a sustained
600 MiB/s. At 60,000 a second the nodes write about 330 MiB/s, and only 9 of 900 seconds were above 60 ms. So "the volume
is harmless" above holds only below that limit. By arithmetic, a fifth of the volume is the log itself and another fifth the
zero fill of its spare segments. Recycling evicted segments would remove the fill and their discards. It was not built:
recovery relies on unwritten space being zero, and a node with the default retention recycles nothing in its first hour.

With the data directories in memory, three of three series passed 175,000 a second, the highest step, with a p99 of 56 to
70 ms and no commit gap above 26 ms. So written bytes, not processors, are what to cut next on one machine.
