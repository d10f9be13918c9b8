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
