# Failover

## Problem

A dead sequencer stopped all commits for 500 ms, although a handover takes 38 ms. The difference was the heartbeat
timeout. That is long because heartbeats pass through both protocol threads, which one large write-set can hold up.

## Options

| Option | Verdict |
|---|---|
| A shorter heartbeat timeout | It also removes members from the view, which fails their clients, and a link that is being rerouted is silent for about 100 ms. Not built |
| Elect once a quorum has no route | A route lasts until the farthest relay has timed out and said so: 90 ms instead of 71 by arithmetic. The route timeout also cannot grow without slowing reroutes. Not built |
| **Silence on the links changes only the pre-vote** | A false alarm at a minority costs nothing. One at a quorum costs an election, and the old sequencer stays a member |

The timeout is 2.5 times the longest recent interval between the peer's packets or between the node's own cycles, from 65
to 500 ms, and halves every 8 s. Lengthening it only after a false alarm would have needed one to learn from; near misses
come first. A node's own pauses count because a hypervisor stops all processes of a machine together. Intervals
over 1 s are outages and do not count, or a flapping site would slow every failover.

Timeouts now differ between nodes, so a quorum can form without the best candidate, which then stands too. With one node of
five dead, that can split the vote two against two and cost an election timeout of 300 ms or more. The better candidate now repeats
the election as soon as the promises show that neither can win.

## Results

`tests/benchmarks/commit_stages.py stages --parcels 1000000 --duration 12 --skip-check`: 60,000 writes a second over TLS on an
otherwise idle 32-core virtual machine, alternating. The new figures are from three variants of the
[pipeline](commit-pipeline.md), three runs each.

| The sequencer is killed | Longest commit gap, ms | p99 of that second, ms | Of the next |
|---|---|---|---|
| `951e4d8` | 523 / 521 / 515 | 635 / 606 / 639 | 393 / 227 / 255 |
| `10bfd65` | 94 to 122, median 105 | 171 to 195 | 53 to 101 |

There was no false election in their measured seconds, with up to 2.2 processors of steal, nor in a minute of overload on a machine
with a load average of 70.

Seven more runs at `345fe56`, one with 1% loss, had gaps of 105 to 136 ms, and 155 ms once with a processor of steal. None had a false election.
The killed node was synced 1.2 to 1.4 s after its start. From then on, the worst second's p99 was 41 to 64 ms, and 109 ms once with three
processors of steal; at `10bfd65` it had been 45 to 391 ms. The storage engine and the handling of logins changed in between, and
nothing in replication did, so those are the likely causes. The three seconds after the failover, in which the lost node's clients move, are
still at 50 to 130 ms, and once 230.

## The slow seconds after a link cut

On separate machines, one cut of the link between east and central had four seconds with a p99 of 0.7 to 1.9 s. The route through west has four
times the round trip, and west's machine then handles several times the packets, on a network that drops them in bursts. The simulated links
reproduce such a backlog: each burst cut the window to 70% of its use, and it then grew by a sixteenth per 100 ms.

Twelve losses of 5 ms on a 50 ms route at 12 MB/s; and a 20 MB/s link with a 2 ms buffer that is offered 30 MB/s for 6 s:

| After heavy loss, the window keeps | Worst delay, bursts 150 ms apart | 60 ms apart | MB sent for MB delivered, when overloaded |
|---|---|---|---|
| 70% | 340 ms | 619 ms | 74 for 43 |
| **The share that arrived, from 70% to 90%** | 90 ms | 209 ms | 86 for 45 |
| Up to 95% | 90 ms | 180 ms | 97 for 44 |
| Up to 100% | 90 ms | 146 ms | 126 for 42 |

A site behind a relay now also gets one copy of the log instead of one per node. Neither change has run on separate machines, so that this
was the cause there is an inference. With the emulator, which drops no bursts, 40 s with three such cuts had a longest commit gap of 11 ms and a worst second of 287 ms. 183 of its 2.4 million writes failed, on a commit where contended transactions could starve. The last column shows another weakness: the stream uses little more than a third of such a link.

## The rejoin

On five 8-core machines at 60,000 writes a second, a killed sequencer returned after 10 s. Its nearest donor was its neighbor, which had become the
sequencer. The catch-up overflowed that machine's queue of 500 packets: 24,000 packets were retransmitted, the mean commit wait at every site went from
21 to 55 ms for 3 s, and its clients' p99 to 480 ms, because their replies were dropped too. A short catch-up now avoids the sequencer.

That only moves the overflow. East was then cut off for 8 s, three times per variant, switching within one run:

| Replies to a short catch-up | Both nodes synced after, s | Retransmitted by central, thousand packets | Central's worst second after the heal, p99 ms |
|---|---|---|---|
| On the stream channel, [as before](catch-up-under-load.md) | 3.7 / 3.0 / 2.4 | 22 / 22 / 7 | 451 / 485 / 324 |
| With bursts of 2 ms instead of 12 | 5.1 / 2.6 / 2.9 | 23 / 15 / 16 | 541 / 317 / 328 |
| And paced at 60 MB/s at most | 3.0 / 3.0 / 3.1 | 13 / 17 / 3 | 289 / 313 / 291 |
| **On the transfer channel** | 5.3 / 3.2 / 2.5 | 1.4 / 4 / 2 | 272 / 124 / 84 |

I had blamed the bursts. But that queue holds only 4 ms, so the stream's limit of 20 ms never sees it and only loss slows the stream. The transfer channel's limit is 3 ms.
Neither burst setting changed the cuts of the link between east and central either.

## False elections

Five emulated nodes on six processors of an otherwise idle machine, at `87e51f5`, 60 s per case, at 12,000 writes a second:

| Case | Write p99, ms | Longest gap, ms | Elections and handovers |
|---|---|---|---|
| Undisturbed | 38 | 10 | 0 |
| 1% loss | 40 | 15 | 0 |
| 10,200 clients in a closed loop | 1,245 | 34 | 0 |
| 12 spinning processes beside them | 4,620 | 50 | 0 |
| 48 spinning processes; half of the writes time out | | 111 | 0 |

On separate machines, three loads of 4 million parcels at full speed had three between them, and the saturation after them one. That is probably the extra epoch
that earlier cached runs showed at their end. In the logs of the loads, the network threads' cycles are 70 to 120 ms apart, so the sequencer really was silent.

One of these false alarms cost two elections. The old sequencer had gone on ordering, so it had the longest log when it saw the promises, stood again, and
deposed its successor 0.7 s later. A unit test reproduced that for every silence from 100 to 300 ms. It now gives the other election one timeout to finish.

## A minute with a failure

Five 8-core machines, five client machines, 4 million cached parcels, 60,000 writes a second, `--spare-percent 20`. The fault strikes after 10 s and ends 8 s
later. There is one run of each, shortly after `b2ff7ed`. The clients' clocks differ by tens of milliseconds, which hides part of a gap, so the
gaps are from the servers' logs, which report only those over 50 ms.

| Fault | Gap at the fault, ms | The minute's write p99, ms | East, central, west |
|---|---|---|---|
| None | | 47 | 46, 39, 55 |
| The sequencer is killed | 107 to 115 | 67 | 65, 68, 70 |
| The sequencer is paused | 96 to 97 | 64 | 47, 219, 59 |
| West is killed | None logged | 66 | 48, 53, 142 |
| East is killed | None logged | 95 | 160, 67, 68 |
| The sequencer's site is cut off | 169 | 614 | 114, 893, 75 |

A lost site's clients wait 1 s before they move, and their reroutes then make four round trips between sites. That alone exceeds 1.5 times the usual p99. Without
central, east's commits also need west, which is 30 ms away. When west rejoined, single nodes logged gaps of 52 to 72 ms.

## Flapping

The same machines, for 5 minutes per case. A route to the loopback device drops the packets for 3 to 10 s, and is then removed for 3 to 10 s.

The transfer channel alone was the wrong choice too. With 0.3 cores of steal on the donor, jitter held it at 100,000 entries a second, and a site needed 6.3 to 6.9 s after
an outage of 8 s. A short catch-up now stops yielding after 0.4 s in which it fetched fewer than four entries per new one. That was not enough
either: one east machine then lost up to 1.6 cores to steal, and as a donor it supplied 40,000 entries a second on either channel, while 60,000 arrived. It stayed the nearest donor. So I also let a short catch-up
leave a slow donor.

| Cut | Donor | Within 1 s at the other sites | Cuts after which a node was synced within 3 s | Elections |
|---|---|---|---|---|
| The link between east and central | | 99.9998% at all sites | No node left `synced` in 23 | 0 |
| East | **The nearest** | 99.9995% | 18 and 2 of 25 | 0 |
| Central, with the sequencer | **The nearest** | 99.9997% | 11 and 11 of 22 | 1, at the first cut |
| East | Left when slow | 99.9995% | 13 and 5 of 22 | 0 |
| Central, with the sequencer | Left when slow | 99.9986% | 1 and 4 of 22 | 1, and 1 handover |

Leaving a slow donor (`29ec042`) gained nothing for east and was worse for central, in single runs under varying steal, so it was removed. Each change
of donor probably restarts both the window and the 0.4 s. A starved donor can therefore still keep a node from catching up.
The rule also counted entries, so it took a donor of large entries for a slow one. Both nodes of a returning site then fetched from the farthest
site, and `test_a_returning_site_fetches_the_log_once` failed 6 of 9 runs on a busy machine, against none of 9 without the rule.

**The 3 s are missed.** A cut of 10 s needs about 260,000 entries a second. The stream channel supplies that on these machines only by overflowing the donor's queue,
and the transfer channel only without steal. The earlier rule, the stream for every short catch-up, was synced in time after 19 of 28 cuts, at the price shown above.
