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

## Parallel flushes

A profile of a joiner gave 1.3 to 1.4 us per entry for the one flush thread, and 1.15 for the applier. A flush now
uses up to four threads if the later tables already hold an eighth of a table when it starts, which means that
the previous flush took longer than a table takes to fill. Splitting every flush was rejected: it multiplies the
small files, and takes processors from clients when nothing waits for it.

A node fetched 4.0 million `evening-sort` entries (936 MB) over loopback, with a budget of 1,500 MiB and a load of
17 on the machine's 32 cores. The runs alternated.

| | Entries a second | Seconds that the applier waited for flushes |
|---|---|---|
| One thread | 787,000; 709,000; 739,000 | 0; 0.80; 0.75 |
| Up to four | 798,000; 801,000; 785,000 | 0; 0; 0 |

The default rate limit allows 896,000 of these entries a second, and a link of 1 Gbit/s about 800,000. The applier
ran for 74% to 81% of the time, so it was left alone. With data beyond the memory, merges cost more; that was not
measured.

## The default retention

Replaying the log takes about as long per byte as a snapshot, so the default retention is the storage's size, and at
least 64 GiB. The log then often fills the disk up to the 5% that eviction keeps free. So the evictable log counts
as available space, for the admission of large transactions and for the replacement of a damaged storage. Within
the reserve it does not count, so writes still stop if eviction falls behind. Summing the segments' sizes took
time in proportion to their number, under the writer's mutex and 120 times a second; it now uses running totals.
