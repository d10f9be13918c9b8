# Delivery over lossy links

## Problem

At 60,000 transactions a second the sequencer sends about 27 MB/s to each node: 19,000 packets a second, of which a link loses 19. TCP holds everything behind a lost packet for at least a round trip, so a 20 ms link is blocked for about 40% of the time. The p99 would be the floor plus one or two retransmissions, against a goal of the floor plus a few milliseconds.

## Method

`transport_benchmark` runs replication's message pattern without disks or SQL on five nodes behind the emulator: submissions to a sequencer in central, batches to all, acknowledgements from all to all. A wait ends at three acknowledgements. The floors are 12 ms in central and east and 20 ms in west. Commit 4b50cab holds the TCP designs (`--design tcp`); the next commit to that file removes them.

The table is for 60,000 transactions of 450 bytes and 1,000 batches a second, 12 s a run so that one BBR PROBE_RTT falls inside, and the emulator with `--threads 3`. The designs alternated, two runs at a time, and slashes separate the three runs. **The 32-core machine was shared with compilers and tests, at load averages of 45 to 70**, and the benchmark ran at high priority. That adds about 10 ms to every p99 here and probably more to TCP's, so compare rows with each other and with the rows without loss.

| Loss | Design | West p50, ms | Central p99 | East p99 | West p99 | Transport cores | MB/s between sites |
|---|---|---|---|---|---|---|---|
| 0 | **Datagrams with parity** | 24/24/24 | 25/22/21 | 27/24/22 | 35/33/31 | 1.3-1.5 | 122 |
| 0 | BBR, one copy per site | 28/28/25 | 49/48/46 | 59/53/255 | 63/60/54 | 1.5-1.8 | 75 |
| 0.1% | **Datagrams with parity** | 24/24/25 | 24/24/25 | 27/25/27 | 35/35/34 | 1.3-1.5 | 122 |
| 0.1% | BBR, one stream per node | 32/35/35 | 54/140/58 | 164/194/67 | 81/333/81 | 1.4-1.7 | 103 |
| 0.1% | BBR, one copy per site | 37/35/30 | 46/55/38 | 163/74/75 | 176/83/257 | 1.4-1.7 | 74 |
| 0.1% | BBR, copies through both nodes of a site | 37/37/29 | 87/100/32 | 112/139/130 | 130/122/60 | 1.6-1.9 | 102 |
| 0.1% | BBR, 2 copies over 4 connections | 480/70/1407 | 1142/913/2078 | 1412/1340/1564 | 1472/1410/2109 | 1.8-2.2 | 205 |
| 0.1% | CUBIC, one stream per node | never commits | | | | | 27 |
| 0.1% | CUBIC, 2 copies over 16 connections | seconds, or never | | | | 1.7-1.9 | 141 |
| 1% | **Datagrams with parity** | 24/23/23 | 24/22/21 | 26/24/22 | 33/32/30 | 1.0-1.2 | 135 |
| 1% | BBR, one copy per site | 59/57/53 | 58/66/48 | 245/225/98 | 394/145/82 | 1.2-1.6 | 75 |
| 1% | BBR, copies through both nodes of a site | 62/58/57 | 64/55/44 | 95/70/57 | 600/89/519 | 1.4-1.8 | 103 |

The only runs on a nearly idle machine (load 3) came earlier: one 4 s run each, 0.1% loss, 3,000 batches a second, before the cycle limiter. The p99s of central, east and west were **13.6, 13.7 and 21.9 ms** with datagrams, and 21.4, 29.8 and 48.5 ms with one BBR stream per node.

Over one 4 s run, the whole benchmark process made 422,000 system calls with datagrams and 952,000 with BBR and one copy per site.

- The datagrams' latency does not depend on loss up to 1%, nor on the kernel's algorithm. That matters, because a process without root can select BBR only if a sysctl allows it.
- Copies through both nodes do nothing for west, which has one node, and nothing for submissions.
- I expected striping with duplicates to come second. It came last among the BBR designs, and I did not find out why. It doubles the bytes that the sequencer's one thread encrypts, and each connection has a PROBE_RTT of its own. It was not tuned, so this row says little about the best possible striping. Parity across TCP connections was not built.
- The price is 63% more traffic between sites than one copy per site. East gets two copies, which also means that neither of its nodes depends on the other.

## Why the congestion control is our own

The plan was to use a library. Encryption (OpenSSL) and parity (ISA-L) are libraries. For congestion control the candidate was QUIC from ngtcp2 0.12.1, which Debian packages. I measured its example server and client: one download over the 20 ms link, sampled every 50 ms for 22 s, one run each, six at a time at load 15.

| Algorithm | MB/s at 0.1% loss | At 1% | Share of 50 ms intervals below 27 MB/s, at 0.1% and 1% |
|---|---|---|---|
| CUBIC | 3.6 | 1.0 | 100%, 100% |
| BBRv2 | 26 | 18 | 66%, 77% |
| BBR | 79 | 77 | 6%, 7%; the worst carried 0.3 MB/s |

Two cannot carry the stream, and the third all but stops at times, as the kernel's does. A p99 cannot survive falling behind for 6% of the time. So `CongestionWindow` is about 190 lines in the family of Vegas and LEDBAT: it watches one-way delay, and loss only when parity fails to repair it. The risk is that it has met only the emulator and the simulated links of `datagram_protocol_test.cc`.

On rate-limited emulator links with a 50 ms buffer, one or two runs each, load about 60:

| Link | Traffic besides an unlimited transfer | Transfer | Effect |
|---|---|---|---|
| 1 Gbit/s, 0.1% loss | 25,000 transactions/s | 89 and 90 MiB/s | West p50 27-28 ms, against 23 without the transfer |
| 500 Mbit/s, 0.1% loss | 25,000 transactions/s | 36 MiB/s | West p50 28 ms |
| 500 Mbit/s, no loss | 5,000 transactions/s, one CUBIC connection | 13 MiB/s | CUBIC got 352 Mbit/s |
| 500 Mbit/s, no loss | 5,000 transactions/s, one BBR connection | 10 MiB/s | BBR got 388 Mbit/s |

A transfer fills an idle link and yields to TCP without starving.

### What the first controller got wrong

All figures are from the deterministic simulated links, and each case is now a test.

| Case | First version | Cause | Fix | After |
|---|---|---|---|---|
| 30 MB/s offered to a 10 MB/s link | 600 ms of queue after 3 s | The queue delayed reports until the link looked dead. The pause drained it, so the minimum delay never showed it, and the returning route reset the base delay | Three samples above 50 ms end the round; the base survives an outage; the initial window is 2 MiB, not 4 | Under 100 ms for 45 s |
| 50 MB/s link with a 2 ms buffer | 4 MB/s | Bursts of 128 KiB overflowed it at any window | Bursts of 1.1 ms | 18 MB/s |
| | | Parity grew to hide overflow, and so added to it | Unrepaired blocks count as congestion | 20 MB/s |
| | | | Smaller blocks at low rates | No gain by itself |
| | | Fast growth overshot the same limit again and again | Remember the limit; cap what a burst adds to the loss estimate | 25 MB/s |
| | | | Pace transfers at 1.0 windows a round trip, not 1.25 | Over 30 MB/s |
| Threads up to 40 ms late | p50 2,600 ms | Pacing forfeited the time that the thread was not running | Allow 12 ms bursts unless a buffer has overflowed | p50 34 ms |
| Threads up to 100 ms late | p50 510 ms after that fix | Scheduling delay looked like a queue, and routes flapped | Kernel timestamps; at most one halving a round; a relay must have been up for 65 ms (measured together) | p50 76 ms |

I found the last two through a benchmark run with a p50 of 900 ms on a busy machine. Part of that was the benchmark's own generator falling behind, which cost some time: real runs on starved processors were too noisy to compare anything, and the simulation settled it in one run.

## Parity

Each flush to a peer is one self-contained Reed-Solomon block of equal-sized packets. Repair then needs no timer and no later packet, and the block crosses the kernel as one segmented buffer. On paper, one XOR packet per 7 leaves a stream stalled 0.2% of the time at 0.1% loss but 21% at 1%, so the count follows the measured rate. A sliding-window code would need less parity, but its packets differ in size and its decoder is far more complex; it was not built. The weakness is burst loss, which the emulator does not model: a burst longer than the parity falls back to retransmission.

## Relaying

Encryption is per link and sequence numbers are end to end. A relay is therefore stateless, a switch loses nothing, and a node can start while one of its links is down. Transfers use the same datagrams, not TCP connections of their own: under CUBIC a transfer would be slower than the writes that it has to catch up with, and it would need a second kind of relay.

Cutting central-west three times under 60,000 transactions/s gave a longest commit gap at any node of 90 ms, and 114 ms for a one-way cut. A real cluster at 10,000 transactions/s went through cuts of all three links, and a one-way cut, with no view change and no failed transaction; its worst one-second p99 was 124 ms.
