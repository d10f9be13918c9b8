# Where the time goes

One table for each big change, of `evening-sort` at 60,000 writes a second with ten times more data than memory. [The manual](../docs/benchmark.md#where-the-time-goes) has the scripts.

## Release 0.6.0 before its redesigns (d2f2b603)

**The write p99 is 173 ms against a target of 50, and the p50 is 38 ms.** Each node's p50 is 1.4 to 1.7 times its floor. Its p99 is 1.6 to 2.4 times the floor on four nodes, and 4.9 times on the fifth. No write failed, the longest gap between commits was 60 ms, and the data check passed.

**Method.** One run of 10 minutes. Five virtual machines of 8 cores, and a client machine of 4 for each; 12, 20 and 30 ms between sites, with 0.1% loss. 44 million parcels with 12 events each are 33 GB of rows, a twelfth of 400 GB and about as much as these disks hold. Each node was capped at 3.3 GB, page cache included, and kept 2 GiB of log. The release build had the profile that was recorded before the fixes of 0.5.0. The hosts are shared, and packets cross user-space tunnels. Loading took 138 s for the parcels and 376 s for the events.

**The limit** is the floor, from UDP and `fdatasync` probes that ran beside the database. It is the client's round trips (four for a reroute), plus the round trip and sync of the second-fastest peer, all drawn from the same second. It assumes no sequencer and no processor time. On idle machines with instant syncs it would be 12, 12 and 20 ms.

| | east-1 | east-2 | central-1 | central-2 | west-1 |
|---|---|---|---|---|---|
| **Write p50 / p99, ms** | 28 / **348** | 28 / 83 | 30 / 137 | 53 / 168 | 54 / 195 |
| **Floor** | 18 / 70 | 17 / 37 | 18 / 58 | 31 / 107 | 37 / 119 |
| A default read, which needs no peer | 4.6 / **250** | 3.8 / 22 | 5.1 / 60 | **25** / 96 | 14 / 119 |
| Share of the time as sequencer | 18% | 0 | 43% | 28% | 10% |
| Cores: the server computes | 2.6 | 2.4 | 2.7 | 3.1 | 2.8 |
| Of those, the SQL loops | 1.7 | 1.7 | 1.7 | 2.0 | 1.9 |
| Protocol, network, log, apply and replay | 0.6 | 0.5 | 0.8 | 0.8 | 0.7 |
| Flush and merge | 0.2 | 0.2 | 0.2 | 0.3 | 0.2 |
| Tunnel, probes and other system work | 1.3 | 1.2 | 1.2 | 1.1 | 1.0 |
| Idle, or waiting for the disk | 3.5 | 3.6 | 3.0 | 2.9 | 3.2 |
| Withheld by the host; its worst minute | 0.6; 1.3 | 0.7; 1.3 | 1.0; 1.5 | 0.8; 1.4 | 0.9; 2.5 |
| The server's threads wait for a core | 0.6 | 0.4 | 0.9 | 0.8 | 0.6 |
| Withheld from its client machine, of 4 | 0.4 | 0.4 | 0.4 | **2.2** | **1.2** |
| Disk reads a second; ms each | 15,500; 0.3 | 15,500; 0.3 | 15,500; 0.4 | 15,500; 0.6 | 15,500; 0.7 |
| Log syncs a second; ms each | 520; 0.9 | 530; 0.8 | 540; 1.1 | 470; 1.4 | 390; 1.3 |
| Sent to peers, MB/s | 11 | 13 | 14 | 18 | 8 |
| Mean commit, ms: submission | 0.4 | 0.6 | 0.5 | 0.6 | 0.4 |
| Ordering and quorum | 23.0 | 23.5 | 20.1 | 20.9 | 33.9 |
| Log write and apply | 1.9 | 1.7 | 2.6 | 3.2 | 2.9 |
| Slowest 1% of commits: ordering and quorum | 54 | 51 | 47 | 53 | 71 |
| Their other stages | 6.1 | 3.7 | 8.6 | 8.0 | 6.1 |
| Longest pause of a 5 ms timer | 107 | 22 | 33 | 23 | 39 |

The five servers used 226 µs of processor time for each write, 149 of them in the SQL loops, and 1.3 disk reads. Of the 600 seconds, a tenth had a p99 under 109 ms, half under 152 and nine tenths under 258; the worst had 913 ms. Each second's figure is that of its slowest node.

### Why the last ones were last

1. **The tail is outside the commit.** The slowest 1% of commits took 55 to 77 ms on every node, while the write p99 was 83 to 348. Default reads have that rest of the tail too, node by node. So it lies in the client machine, the path to its node, or the wait before the submission, which no metric covered in this run.
2. **Two client machines were starved.** Those of central-2 and west-1 lost 55% and 30% of their processor time. That raised the floor itself to a p99 of 107 and 119 ms, and no change of the servers can remove it.
3. **East-1 is the one node far above its floor.** Its host withheld little on average, and its disk was fast, but it had the longest pauses. I did not trace it further. Nothing moved its clients to east-2, whose p99 was a quarter of its own.
4. **The sequencer moved three times,** and spent a minute in west. The first of those handovers cited an estimate of 171 ms.

Every server had three idle cores, so the machines were not busy: the work to do is on the tail. An earlier run of 0.5.0 on other hosts had 227 µs for each write, so the restored speed work shows no gain at this size. The stale profile may be part of that; two single runs on different hosts cannot tell.

**Method.** The machines and data of the first table, in builds without a profile, and without the data check. The waits are from `perf`'s record of every context switch.

**At saturation they wait for a processor, and for nothing else.** The cluster carried 141,500 writes a second. A node's four loops ran for 3.1 to 3.4 cores and were runnable for 0.3 to 0.8 more, while 1.1 to 2.2 cores were idle. They were preempted 4,000 to 6,000 times a second. All mutexes together cost under 1% of their time, and the
disk's full queue under 0.1%.

**More loops do not help.** Two runs each, alternating, at 60,000 a second. Central-1's host withheld 1.8 to 3.3 cores throughout.

| Loops | Cores running; runnable, on a healthy follower | After east's loss, on central-2 and west-1 | The slowest node's p99 after that loss |
|---|---|---|---|
| **4** | 1.7 to 1.9; 0.2 to 0.5 | 2.5 to 2.7; 0.5 to 0.8 | 170 to 270 ms for 30 s, and then 2 s; up to 3.3 s |
| 6 | 1.8 to 2.0; 0.3 to 0.9 | 2.7 to 2.9; 0.8 to 2.1 | Up to 3.9 s; up to 8.7 s |

Three nodes need about 5.5 cores each, tunnels included, and central-1 had 5. No node can send its clients away then, because the other two are no majority and have little room. **So 100 ms without east is missed, and what stands in the way is processor time per write.**
Each of those runs also had 72 to 132 failed writes; their reasons were not read.

**A stalled disk does not block the loops.** Six stalls of 0.4 or 1.5 s delayed the node's scans for as long. `SELECT 1` beside them took at most 55 ms.

**Fewer reads in flight are faster.** With 256 per loop, the device's queue of 256 overflows, and the kernel hands reads to worker threads. With 32, switched every 4 s, the five nodes' saturated rate went from 139,600 to 145,700 a second, and each node's p99 from 110 to 163 ms to 106 to 147. That is kept.

**The profile of a SQL loop at the peak is flat.** Point reads of the storage have 16% and ranges 5, submitting disk reads 11, `epoll` and sleeping 8, `send` 7, the commit 7, interrupts 5, Bind 4 and `recv` 2.

## With compiled requests and the new placement

Two runs of 4 and 5 minutes on the same machines, in builds without a profile, and without the data check. No write failed.

| | east-1 | east-2 | central-1 | central-2 | west-1 |
|---|---|---|---|---|---|
| **First run: 27 / 92 ms.** Write p50 / p99 | 25 / 60 | 23 / 46 | 33 / **146** | 23 / 46 | 38 / 57 |
| Floor | 17 / 38 | 17 / 32 | 22 / 68 | 17 / 30 | 29 / 44 |
| Cores withheld; in the worst minute | 0.3; 0.5 | 0.4; 0.6 | **1.9; 2.8** | 0.3; 0.4 | 0.2; 0.2 |
| Share of the time as sequencer | 0 | 53% | 0 | 47% | 0 |
| **Second run: 24 / 52 ms.** Write p50 / p99 | 23 / 42 | 22 / 39 | 22 / 49 | 22 / 39 | 32 / 66 |
| Floor | 16 / 26 | 15 / 25 | 17 / 32 | 15 / 25 | 26 / 44 |
| Cores withheld | 0.3 | 0.2 | 0.4 | 0.2 | 0.4 |
| Share of the time as sequencer | 0 | 0 | 100% | 0 | 0 |
| Cores: the server computes; of those, the SQL loops | 2.7; 1.8 | 2.6; 1.8 | 3.2; 1.8 | 2.6; 1.7 | 2.7; 1.8 |
| Idle, or waiting for the disk | 3.5 | 3.8 | 2.8 | 3.8 | 3.5 |

In the second run every node is within 1.6 times its floor, and the west sets the overall p99. In the first, the sequencer left the slow host within 25 s of the start, but its clients stayed; that led to [a lower threshold](slow-nodes.md#a-host-that-withholds-a-third-of-its-time).
The servers took 229 µs per write, so compiled requests showed no gain at this size.

## A slow host's clients overload its neighbour (fd61e30e)

**Question.** Does the release build meet 50 ms over 10 minutes? **It does not.** One run on fresh machines of the same kind. Central-2's host withheld 3.1 to 3.6 cores when sampled, and its node degraded during the warm-up. No write failed in any second's report.

| Clients of | east-1 | east-2 | central-1 | central-2, on central-1 | west-1 |
|---|---|---|---|---|---|
| The median second's p50 / p99, ms | 23 / 37 | 25 / 40 | 32 / **94** | 33 / **95** | 39 / 58 |
| The p99 that a tenth of the seconds exceeded | 55 | 52 | 142 | 142 | 74 |

Every moved client went to the next host of its list, so central-1 served 24,000 writes a second, with its four loops running for 2.8 cores and runnable for 0.7. It was also the sequencer for the first 4.5 minutes, until the role moved to east-1.
Two nodes' clients then had about the p99 that one slow node's clients had in the earlier run, **so the move gained nothing here**. What stands in the way is the processor time of a write, and that the neighbour takes all of the clients.

There is no overall percentile and no data check. The check's connection to the degraded node was refused 14 times, and the run was ended before its report. The cause was not traced; the benchmark's logins on the other nodes may have counted as that client's move.

## An hour on starved hosts

**Questions.** Does the p99 hold for an hour, once the base files are merged? And how long do a catch-up and a snapshot take at full size?

**The p99 does not hold on these hosts, and 2.6 million of 216 million writes failed.** All failures were west's, and nearly all came from [a bug in the shedding](slow-nodes.md#a-lag-ended-the-degradation-for-eight-minutes) that is now fixed, but was not measured again.

**Method.** The machines and data of the first table, with 5135ed32 plus the feed's retention, read-only replicas and the first version of [the rebalancing](slow-nodes.md#all-or-nothing-moves-the-load-back-and-forth). The profile was outdated.
The coordinating client ran out of its 16 GB when it began the data check, so there is **no data check and no overall percentile**, and the floor was not computed. Afterwards, `verify` gave one checksum on the four nodes that had kept their data. The figures come from each client's log of single seconds.

| Clients and host of | east-1 | east-2 | central-1 | central-2 | west-1 |
|---|---|---|---|---|---|
| The median second's p50 / p99, ms | 41 / 99 | 48 / 121 | 36 / 80 | 37 / 76 | 58 / 185 |
| The p99 that nine tenths of the seconds exceeded; that a tenth did | 47; 279 | 52; 350 | 44; 163 | 41; 227 | 107; 9,830 |
| Cores withheld; in the worst minute | 0.5; 2.9 | 1.7; 5.1 | 0.2; 0.7 | 0.9; 2.3 | 1.1; 4.4 |
| A disk read in the median 10 s, and in the worst, ms | 0.5; 10 | 0.4; 4 | 0.4; 2 | 0.4; 233 | 0.5; 80 |
| Degradations; rebalancings | 5; 24 | 3; 8 | 1; 17 | 7; 1 | 8; 1 |
| Handovers that it began | 5 | 5 | 3 | 4 | 8 |

Four of the five hosts were starved at some time, and often two at once. The others then carried up to twice their share, with 2.4 to 2.9 cores idle. So what stands in the way is still the cost of a write on a node that takes over, and hosts that no placement can avoid.

**The storage was steady.** The table files grew from about 13 GB after loading to 19 GB within 25 minutes of writes. They then stayed between 18 and 21 GB, with about 3 GB of each disk free. No write was refused for space, and the sampled compaction debt was zero.

**A catch-up** of 4.9 million write-sets under 25,000 writes a second took 19.3 s, which is 254,000 a second. At that rate 45 million would take about 200 s, against a target of 75. The donor's disk stalled for 3 s meanwhile, so its clients' p99 proves nothing.

**A snapshot** of 20 GB took 185 s. The peak was offered for only its first minute, in which the hosts of two of the four other nodes withheld 5.6 and 6.8 cores and commits nearly stopped. The joiner changed donors three times in 35 s and discarded 1 GB, because every donor was slow.
The sequencer also tried twice to hand its role to west-1, which lagged.

**Reaping disk reads inside a turn of the loop gained nothing.** A loop starts at most 32 reads per turn, and nodes with twice their share logged waits of 22 to 78 ms for a read, beside 7 to 9 ms for the loop. But at 90,000 writes a second, switched every 5 s,
freeing the slots earlier only moved the calmest node's mean wait for a read from 1.2 to 1.0 ms, while a request's whole wait rose from 2.4 to 2.7. That load was 21,000 reads a second, against 30,000 on a node that takes over, so the guess is not refuted there.
