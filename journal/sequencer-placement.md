# The sequencer's placement on hosts that pause

## Problem

On five shared virtual machines, the role moved 20 times in 45 minutes and stayed in west for four. Yet a sequencer that paused for 50 ms every second was never replaced,
and gave every client a p99 of 60 to 70 ms. By reading, [the earlier policy](commit-latency-estimate.md) had four causes for that:

- The host's delay was a median of five intervals of 100 ms. It saw no pause that filled fewer than three, and it reacted to any burst of 1.5 s.
- A host that gave up the role kept reporting that delay for 2 minutes or more. After four bursts, only west was left.
- A starved *receiver* acknowledges late, which the sender measured as a queue. A queue is charged to a whole site, and retained.
- While any queue was reported, only a gain of a quarter and 10 ms moved the role. West's disadvantage is smaller.

## The measurement

Each node announces two values to its peers, appended to the transport's announcement, which 0.5.0 ignores. The *recent* tail is the longest wait of a packet in the last second,
less 10 ms, which is that second's p99 if it had one pause. The *recurring* tail is the highest that occurred twice in 20 s.

| Option | Verdict |
|---|---|
| The p99 of the clients' requests | Not built. It follows the node's own clients, and says nothing about a candidate that has none |
| A high quantile over 10 to 20 s | Not built for the sequencer. It turns a burst of 3 s into 15 s of evidence, so the role would move after the burst. Relays and forwarders use it, because replacing them costs little |
| **The last second's tail, with the memory in the decision** | Kept |
| The tail in the existing field | Not built. A node of 0.5.0 would look like the calmest host. Beside one, all nodes are compared by the earlier measurement, so both releases agree |

## The rule

Each candidate accumulates the latency that it would have saved, less what it would have added, and never goes below zero. The role moves when a sum reaches the cost of a handover, 150 ms for a second.
That replaces three timers with their own thresholds, and the bar on slow hosts. The rate of a sum is bounded:

- From above, to 0.5 s for links and 4 s for hosts, since the tail of one pause lasts for a second.
- From below, to 20 s. East's disadvantage of 2 ms in the mean would take 75 s otherwise, although it is 10 ms for west's clients.

Without the bar, slowness that the role itself causes would move it every 4 s. So a successor learns how many slow hosts preceded it, and multiplies the cost by four for each, until it has been fast for 8 s.
Queues are still retained, because they cannot be measured without the load.

## Results

The simulator's `slow-hosts` has four phases of 30 s with up to two slow hosts each. Its reference is the better of two runs of the same faults, with the role fixed on a healthy node of central or of east.
The ratio is that of the healthy nodes' p99, from 10 s into a phase.

| Policy | Phases | Mean ratio | 90th percentile | Worst | Above 1.5 times plus 5 ms | Epoch changes per phase |
|---|---|---|---|---|---|---|
| Earlier | 400 | 1.83 | 4.03 | 7.15 | 133 | 0.31 |
| The rule, with the median host's recurring tail as the level of noise | 120 | 1.41 | 2.98 | 4.29 | 23 | 0.53 |
| **With the calmest host's** | 400 | 1.03 | 1.11 | 1.61 | 0 | 0.52 |

The scenario does not reproduce the wandering, whose bursts are shorter than its phases. Unit tests cover single pauses, common noise and slowness that follows the role.
With three nodes and one of them slow, west is in every quorum and as good as the third node, so either may get the role.

Five real processes on the emulated network, at 3,000 writes a second and a load average of 63, with the sequencer stopped for 50 ms every second; one run each. The role moved to the neighbor
after 4 s, and the other nodes' p99 was 34 to 49 ms. The earlier policy moved it to east after 12 s, for an unrelated gain, and they had 37 to 60 ms.

`tests/benchmarks/slow_hosts.py --rate 4000 --parcels 100000 --connections 600 --fault-duration 25` ran once at a load average of 60. With the sequencer and an east node stopped for 60% of the time, there was
one epoch change and no failed write. The p99 was 61 ms, against 91 with both nodes dead; the busy machine dominates both. Those nodes also sent their clients away, so this is not the policy's own gain.
In a minute with three of five nodes upgraded from 0.5.0, the role returned to central once and stayed.

## Wrong guesses

- **The median host shows what is usual.** A host that has just recovered keeps its recurring tail for 20 s. With two of those, the next slow host looked usual for that long.
- **The neighbor of a slow host is the best successor.** While one node of central is slow, east is as good, and won by 0.2 ms. That cost a second handover later, so the ranking adds the distance.
- **Any difference in the quorum's latency is real.** The sequencer's own load leaves an error of 0.8 ms, which moved the role between the two nodes of central every second. Under 5 ms it is ignored.
- **A small gain needs no more care than a large one.** An origin's queue was charged only to the sequencer, so the role went to the neighbor behind the same link. It is now charged to that site, and retained.
- **A slow quorum justifies a handover in any state.** In one of 10,000 general seeds, a sequencer without a quorum kept naming the node whose catch-up it awaited, and each attempt interrupted that.
- **A forwarder that pauses can be barred like a congested one.** When all hosts paused together, the first announcement to arrive barred its node for 30 s.
- **A node without a queue is a good forwarder.** One with a limited link had just drained its queue, and then delayed its neighbor. A queue in the last 30 s now excludes it, unless the target had one too.

## What remains

- Bulk loads at a load average over 100 still cause elections, when a process waits for longer than 0.5 s: 7 in three runs of 25 s at nice 19, against 14 before. One run at normal priority had 9 in 13 s, and four others had none.
- An election prefers the longest log, so a slow host can win it, and then needs 4 s to hand over.
- Only the network thread's waits are measured. A sequencer whose protocol thread alone is slow keeps the role.

## Staged commits under repeated changes

A commit of 5 MB never ended while the role moved every 1.6 s. A new sequencer rejects write-sets whose snapshot precedes its epoch, fragments too. A rejected fragment took the sequence number of the latest outcome
that the commit had *consumed*, which is 64 fragments behind. After a change of the view, the window admits those in about 2 s, so each repetition was too old again. A fragment now gets the latest outcome's number once
it is admitted. On three emulated nodes such commits took 0.5 to 20.5 s before, the longest until the changes ended, and take 1.5 to 3.7 s now.

## A planted bug that is no longer found

`host_tail_is_ignored` replaced the planted bug that ignores a host's median delay. That delay is still part of the estimate, and the only measure of a host beside release 0.5.0. But `slow-parts` did not find
the old planted bug within 200 s on a busy machine, presumably because the tail now reveals the same hosts. So no simulation covers that term.
