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

## The timeout of a new process

Two seconds after a rolling restart of five nodes on loopback, a commit waited 402 to 414 ms for a killed sequencer's successor, and the survivors' timeouts were
375 to 415 ms (four runs). There are two causes:

- A new process starts at 500 ms, and needs 24 s to decay to 65.
- A peer's restart that takes under 1 s counts as a pause, as does the wait for its first packet. So the nodes that have not restarted go to 500 ms too.

The second is simply wrong. The first protects a process that has not yet seen its host's rare pauses.
To compare rules, eight processes recorded the intervals of a 20 ms sleep for 5 minutes, on 32 cores at a load average of 100 to 250. Each rule was replayed
from about 470 overlapping starts per priority. At normal priority, no rule raised an alarm, and each new one was at 65 ms after 3 s. At nice 19, with pauses of up to 847 ms:

| Rule | False alarms in the first 25 s | Median timeout after 3 s, ms |
|---|---|---|
| Start at 500 ms, as before | 75 | 385 |
| Start at 65 ms | 163 | 65 |
| The start has a half-life of 1 s | 149 | 65 |
| Drop the start after 1 s | 155 | 65 |
| The same, unless an interval has exceeded 26 ms | 92 | 385 |
| After 1 s, limit it to 65 ms plus 10 times that excess | 94 | 89 |
| **20 times** | 93 | 112 |
| 50 times | 93 | 183 |
| For comparison, a process that has run for 30 s | 144 | 76 |

One interval of 48 ms restores the earlier behavior whole. The chosen rule still has more alarms than the old one, presumably where a host was punctual until a burst of load,
which no rule can tell from an idle host. It has fewer than an older process on the same host, and an election needs an alarm at a quorum.

The design, in `SilenceDetector`:

- `record_packet` learns whether the packet has a new session identifier. Such a packet records no interval, and resets the session's start time and its longest interval.
- The peak starts at zero. The timeout is the maximum of 65 ms, the decayed peak and an initial timeout.
- The initial timeout is 500 ms, decayed since the session's start. After 1 s it is at most 65 ms + 20 * (longest interval - 26 ms). The node's own cycles count as intervals.

With it, the same four restarts gave 74 to 78 ms.

To look for false elections, new clusters of three nodes ran 1,000 writes a second for their first 15 s, beside compilers on 32 cores, the old and the new program at the same time.
Neither had one: in 15 starts each at a load average of 42 to 58, and in 12 each at nice 19 and a load average of about 100.

The long initial timeout also hid a fourth [slow sync](#slow-syncs) from the simulator's `slow-failover`; by reading, older processes had that sync too. With the shorter timeout, and
`detection_duration` lowered from 290 to 60 ms, 10 of 100 seeds failed. After a prompt election, the opening entry still lists the lost sequencer. Its removal follows as an entry
of its own, and the first batch waits behind that sync. The fix is that the `order_view_change` which `Sequencer` calls before it has an orderer keeps unreachable members, so that the first flush removes them.
With both changes, 300 seeds of that scenario passed, as did 10,000 general seeds and the searches for the planted bugs.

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

## Slow syncs

With syncs of 500 ms, a failover took 9 to 27 s, for four reasons:

- An election attempt lasted 300 to 450 ms, less than its own promise. Each new attempt queued another write, until the back-off exceeded them. The timeout now
  restarts while a working disk is syncing a promise of the epoch. A longer fixed timeout would have slowed every lost vote.
- A follower rewrote its state after verifying its log, only to have a write to acknowledge, and the opening entry waited behind it. That write is empty now.
- Promises, batches and the stable position each took [several syncs](log.md).
- The new sequencer's first batch left before the origins' resubmissions arrived, so they waited for two syncs. After a slow opening it now waits 40 ms.

Three remain: the promises, the opening entry and the commit. Merging the last two would need certification before the old epoch's entries are applied. The
simulator's `slow-failover` asserts the count; of 60 seeds, 40 fail without the first change and 41 without the second.

The longest gap between commits on five emulated nodes, with `fdatasync` delayed by a preloaded library. One run each; the slow syncs began 6 s earlier.

| Syncs | `6427075` | Failed requests | Now | Failed requests |
|---|---|---|---|---|
| All 300 ms, sequencer killed | 6.9 s | 222 | 0.90 s | 0 |
| All 500 ms, sequencer killed | 26.6 s | 1,142 | 1.51 s | 0 |
| One survivor's 500 ms, central cut off | 9.5 s | 436 | 2.05 s | 0 |

The last run's fourth sync is consistent with one that was in progress when the site was lost.
