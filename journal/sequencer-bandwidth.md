# The sequencer's packets

## Problem

On separate machines the peak ran at the test network's limit of about 120,000 packets a second from one
machine, behind a queue of 500. The sequencer's machine dropped 800 to 1,200 packets a second at 60,000
writes, its clients' replies among them, and each of those costs a TCP timeout of 200 ms.

## Method

Five 8-core virtual machines and five client machines, 10 million parcels, 0.1% loss, MTU 1500. One build
switched between the variants every 6 s within one run, because machines and minutes differ more than the
variants do. Each row has 8 to 16 seconds that lie wholly within one variant. A second's p99 is that of the
slowest client machine. In these runs that was west's, whose host stole 0.5 to 1.3 of its processors, so the
latencies are comparable only within a table.

## What the packets were

Per second at the sequencer, at 60,000 writes. An entry has 238 bytes, and a batch 32 entries.

| Packets | |
|---|---|
| 48,000 | Four copies of the log, in packets that are 92% full |
| 8,900 | Their parity |
| 6,600 | Acknowledgements and heartbeats, 34 bytes each |
| 4,900 | Their parity |
| 15,800 | Replies to its own clients, and the transport's reports |
| 84,200 | Total |

Reruns' results and rejections are inside the log and negligible. Once a commit takes over 40 ms, the
kernel also acknowledges each client request with a packet of its own, which nearly doubles the clients'
share just when the machine is overloaded.

## Smaller messages

Each row adds to the one above, except the last.

| Variant | Packets at 60,000/s | Protocol thread | Median second's p99, ms | Closed loop, writes/s |
|---|---|---|---|---|
| Before | 84,200 | 44% | 75 | 82,000 |
| **Zstandard level 1, once per message** | 66,100 | 59% | 62 | 96,000 |
| **No parity on frequent control blocks** | 62,300 | 59% | 61 | 124,000 |
| Five times the tolerated block loss | 59,700 | 60% | 65 | 118,000 |
| Batches every 1 ms instead of 0.4 | 53,000 | 55% | 72 | 119,000 |
| All but compression | 69,100 | 39% | 67 | 86,000 |

The closed loop's 96,000 is too low: that variant followed the uncompressed one and inherited its backlog.

Compression takes a third off the log. Most of a parcel is 170 random characters of 5 bits, so the gain is
entropy coding, which LZ4 lacks; it was not tried. The text alone needs 106 bytes and an entry now takes 157,
so a tighter encoding of the rest could gain little. Sending only changed columns would gain more, but every
node would have to read the old row to apply an entry. Messages within one site are not compressed.

Compression costs the sequencer 2.6 us a write. I first left that on the protocol thread, which stayed near 70%
up to saturation here. On one machine it went from 56% to 76% at 125,000 to 150,000 a second and became the
limit. The network thread now compresses batches and decompresses what arrives. At 60,000 a second the protocol
thread is back at 43%, and the network thread went from about 35% to 53%. Faster parameters were not tried.

Less parity and longer batch intervals save packets and cost latency, so neither was kept.

## Relays

| Copies from the sequencer | Packets at 60,000/s | West's p50, ms | Drops a second at 110,000/s | Median second's p99 there, ms | Closed loop |
|---|---|---|---|---|---|
| Four | 60,800 | 35.2 | 2,800 | 307 | 105,000 |
| Three: one per other site | 50,000 | 36.5 | 735 | 249 | 114,000 |
| **Two: west's also goes through the other central node** | 40,300 | 38.1 | 283 | 142 | 122,000 |

In this run nothing was dropped at the peak, and a relay only added its hop. Above it, relays halve the tail. So
they are used from 18 MiB of log a second on, which is about 80,000 writes a second. That threshold suits these machines; a
faster network would do better with a higher one, by the latency of one hop within a site.

A fixed threshold was not enough. In the first 5-minute run at the peak, the host of the sequencer's machine was
busier, and that machine dropped 400 of its 60,000 packets a second; the p99 was 147 ms. The threshold is now
halved for two minutes after 100 packets were retransmitted within 250 ms. In the next run the relays were in use
for about three quarters of the time, 3 packets a second were dropped, and the p99 was 50 ms. The two runs do not isolate
the change: the host stole 0.22 and then 0.03 of the sequencer's cores, and compression had moved threads. A
third run had relays, 34 drops a second and a p99 of 160 ms, with 0.48 cores stolen. So the packets no longer set
the tail at the peak, but a busy host still does.

A batch names its epoch and position, so its route cannot affect safety. The fallback does not leave the gap
to the follower's fetch, because the nearest donor is the failed relay, which stays reachable for 500 ms. The
sequencer resends from the follower's last acknowledgement instead.

Not built: origins that send their write-sets to every node, and a sequencer that sends only the order. That
spreads the load evenly, but every node then waits for the slowest of four links instead of one.

With everything together, saturation on these machines went from 77,000 to 148,000 writes a second; two of the five
machines were replaced in between. The sequencer's machine is still the limit. Over a third of its packets then go
to its own clients, so a sequencer that serves fewer clients would be the next step.

## Mixed releases

The handshake refuses another protocol version, and the manual promises rolling upgrades. Version 1 ignores
the body of a probe, so a node announces its message version there, end to end and per session. In the
simulator a tenth of the processes act like the old release.
