# Catch-up at the peak

## Problem

On separate machines a cut-off site needed 11 to 27 s to be synced, and once 83 s, during which its nodes
fetched 45,000 entries a second while 60,000 arrived.

## Cause

The transfer channel yields when it sees a queue of 3 ms, down to a window of 128 KiB. That window, over a
round trip of 13.5 ms, carries 41,000 entries a second, and up to 46,000 with the block by which it may be
exceeded. A trace of the window after a cut showed it reduced every few rounds, by queues of 5 to 10 ms that
the donor's other traffic made, and reaching that minimum. The 83 s run has no trace, so there the evidence is
only the matching rate. An earlier test had varied the threshold and found nothing, on a cluster that had
capacity to spare.

The joiner also asked for the next 2 MiB only once the last had arrived, which left the link idle for a round
trip and the donor's read.

## Options

East and its clients cut off for 8 s at 60,000 writes a second, so 300,000 entries to fetch; one cut each, on
five 8-core machines. The times run from the first route to `synced`, for east's two nodes.

| Variant | Seconds |
|---|---|
| Before | 2.7 and 3.5 |
| Compressed replies and stream | 2.0 and 3.0 |
| And three requests outstanding | 1.7 and 4.0 |
| And a queue limit of 20 ms, like the stream's | 1.1 and 1.5 |

Pipelining is of no use while the window is the limit. But a limit of 20 ms for every transfer would add that
much to other nodes' commits for the minutes of a long catch-up or a snapshot. So the donor sends its replies
on the stream channel in two cases only: for the last million entries, and once the joiner has fetched fewer
than twice the new entries over 2 s. The second rule keeps a catch-up from taking longer than the absence did,
if the link can carry it.

The joiner cannot ask ahead by itself, because a range must start at a batch. The donor therefore announces
the end of each reply on the control channel, ahead of its data. A lost notice only costs the overlap.

## What remains

With only the nodes cut off, so that the log grows by the full 60,000 a second, 19 of 28 cuts of 3 to 10 s were
followed by `synced` within 3 s; the median was 2.6 s. A node fetches 200,000 to 275,000 entries a second. When
both nodes of a site return they choose the same donor, whose machine then sends 100,000 packets a second and
drops 3% to 15% of them. Letting one node fetch from the other, or from a second donor, was not built.

In the slowest case, 6.1 s, the joiner fetched only 70,000 entries a second for 3 s. Its host stole up to a core,
and it was sending 30,000 packets a second, apparently refusals to clients that kept retrying it.

## One reply per round trip

Three outstanding requests do not make three replies per round trip, because each request needs the notice
of the one before. Between sites, 2 MiB per 20 ms was the limit.
Announcing several ranges ahead would remove it, but needs a new message and reads that may be
wasted. Instead the donor sizes a reply by the rate limit times the round trip, up to 3.75 MiB, the most that
can be compressed as one message.

West fetched 385 MB of compressible wide rows from central on the emulated network, with no other load on the
cluster and a load of 65 on the machine. Three simultaneous pairs took 4.87, 4.98 and 4.97 s before, and
2.84, 3.00 and 2.78 s after. With the small entries of `evening-sort`, backlogs of under 100 MB were too short
to show a difference. Applying those took 1.2 us each, which allows 800,000 a second.

## Long absences at full size

The runs below are single ones on five 8-core virtual machines with a cap of 1.2 GB.

### Two nodes return at the peak

An earlier run had shown a p99 of 7 s at the donor's site. I repeated it with 16 million parcels: east was down for 55 s at
60,000 writes a second. The suspects were the donor's reads evicting its memory, its network thread, and clients that
return to cold caches. None of them was the cause.

| Phase | p99 of the median second, ms | Worst second |
|---|---|---|
| Three nodes, before east returns | 530 | 868 |
| The 20 s after it starts | 782 | 2,228 |
| Afterwards | 80 | 210 |

The three nodes were already saturated: one used 5.9 of its cores, and its disk took 2.6 ms per read. Every commit needs all
three, so any further work lengthens the queue. The donors did that work twice, once for each joiner, and their machines
dropped 1,100 and 3,300 packets a second. A client whose reply is dropped waits 200 ms or more for TCP.

Two changes follow from that.

- **The second node of a site fetches from the first.** The node with the higher identifier waits for the other, and either
  fetches from a neighbour that is ahead. The first guard against a slow neighbour demanded two entries for each new one over
  400 ms. It failed its own test, whose backlog had entries of 1 MB while the new ones were small. The guard is now that the
  neighbour progresses within 500 ms, gains over 3 s, and is not limited by its own storage.
- **A short catch-up is no longer urgent.** [Failover](failover.md) has that comparison. A snapshot showed the same thing when
  its queue limit was switched every 10 s:

| Queue limit, ms | MB/s | Packets lost | Clients |
|---|---|---|---|
| 3 | 166 to 184 | 0.01% to 0.2% | |
| 6 | 159 to 179 | 0.3% to 0.8% | |
| 12 | 158 to 182 | 1.3% to 1.9% | Some seconds had a p99 of 260 to 290 ms, against 80 |

The same test after both changes, and with that hour's storage changes, had a p99 of about 165 ms with three nodes and 225 ms
during the catch-up, with a worst second of 313 ms. The donors dropped 0 and 32 packets a second, and east was synced after 15 and
21 s. The three nodes were no longer saturated, so the run does not isolate these changes.

### 45 million write-sets

The backlog takes 10.7 GB of log, so the data was 10 million parcels with their events, to fit the disks. It was built at
100,000 writes a second, and fetched under 25,000.

The first attempt to build it found a defect. Storage frees replaced files over 60 s, and held 5.6 GB of them, while the log
was evicted for lack of space: the remover hurried from 1.5 GiB of free space on, and the log yields at 3 GiB. It now
hurries first.

| Variant | Entries a second | Limit |
|---|---|---|
| One donor, in the joiner's site | 188,000 | That path. Paced UDP carried 52 to 55 MB/s on it, and the transfer 47 |
| The same with a queue limit of 6 ms, or with rounds of 50 ms | 46 and 48 MB/s | The same |
| **Further donors while the nearest has three unanswered requests** | 429,000 | The joiner's disk, which read 400 MB/s and wrote 530 |

Wrong guess: that a noisy host held the congestion window at its minimum, which would also have explained an earlier snapshot
of 39 MB/s. The window was healthy, and the path was slow. The other site reached the same joiner at 160 to 200 MB/s.

With several donors, a node that was 46.4 million entries behind was synced after 115 s. The other nodes' p99 went from 42 to
46 ms, as the median second of the slowest client machine. The joiner's applier was 61% busy.

Every log has the same bytes, so any donor can serve any range, and the joiner only has to reorder the replies. The nearest
donor stays the only one while it keeps up, so a fast network within a site sends nothing between sites. A further donor that is
much slower would stall the whole window, so it is dropped once the others have often waited for it. Compressing within the
site was the alternative. It would have given 1.5 times at most, which is not enough on that path, and was not built.
