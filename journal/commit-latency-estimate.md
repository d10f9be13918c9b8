# One estimate for routes and the sequencer

## Problem

A cut was handled better than a slow link. At `6427075`, with five nodes in three emulated sites:

| Fault | Effect | Cause |
|---|---|---|
| Central's links limited to 10 Mbit/s, 5,000 writes/s | Inserts in the other sites failed 32 to 38% of the time; 0% with central cut off | Heartbeats bypass the stream's queue, so nothing measured it |
| Central returns with round trips of 200 ms | It got the role back, and the median rose from 40 to 210 ms | The distance was the lowest round trip of 5 to 10 minutes |
| One link with a round trip of 800 ms | 59 view changes in 20 s | Any live direct link was preferred |

The measurements and the estimate are still in use. [A later rule](sequencer-placement.md) replaced the thresholds for a handover.

## What is measured, and where

| Option | Verdict |
|---|---|
| The heartbeats' round trips | Not built. They include the protocol thread's backlog, which follows the role; that [once moved it back and forth](separate-machines.md#the-sequencers-role-moved-under-load). They miss the stream's queue, and unused links |
| Observed commit latency | Not built. It says nothing about the alternatives |
| Capacity probes on unused links | Not built. They would load a link that is already too small, and four flows share each one |
| **The transport's transit, queue and host delay, and the log's sync duration** | Kept. Routes add them up per direction, and the sequencer per commit |

Routes need no synchronized clocks: in A to R plus R to B, the offset of R's clock cancels, and the rest equals that of A to B.

A queue exists only under load, so whatever was abandoned looks fast. Routes, forwarders and sequencers therefore keep their last estimate for a
period that doubles. A queue is also charged to the opposite direction and to the rest of the site, or the role would go to the neighbor behind the same link.

The plain mean over origins would give the role back to a congested site, whose own seconds of lag outweigh everyone else. The latency of the
fastest quorum alone cannot tell central from east, at 12 ms each. So that decides urgent handovers, and a mean with bounded terms decides the others.

## What the simulator corrected

The first version passed the three cases above on real processes. The scenario `slow-parts` runs each seed with a part slow and with it failed. The changes
of one row were made together, so their separate gains are unknown.

| Version | Failed seeds |
|---|---|
| First: each interval's minimum, and a gain without interruption. Disks were not yet slow | 17 of 300 |
| The mean for queues; interruptions count against a gain but do not reset it; abandoned routes keep their whole estimate; no candidacy against a sequencer that a peer already follows | 13 of 300 |
| Twice the mean; gains counted in time, not in updates; briefly lost nodes stay in the model | 8 of 300 |
| Queues sampled per acknowledgement; a severe queue moves the role after 0.5 s | 1 of 300, 6 of 600 |
| Stalled routes and slow forwarders are remembered; a large excess is not attributed to the sequencer's load | 0 of 1,000; 3 of 1,500 new seeds |
| A link that keeps failing at once counts as congested; a synced node leaves a slow donor after 0.5 s | 2 of those 3 |
| A node's flows to one site share what is remembered about that link | 0 of those 3; 1 of 1,000 new seeds, with a p95 of 105 ms against 43 |

Wrong guesses:

- **A standing queue is the signal.** A link at its limit has an empty queue in every interval, and a p95 of 230 ms from retransmissions.
- **Any wait after the thread's last cycle is the host's, and any earlier one the load's.** After a pause a timer runs first, so a process that ran a tenth of the time measured no delay. Only cycles with 128 KiB of work are excluded now.
- **A gain is counted in intervals.** That same process has a third as many, and handed over after 8 s.
- **1.5 s is early enough.** With a buffer of 300 ms, heartbeats were late first. The election chose the longest log, which is in the congested site.
- **A young process may hand over quickly.** With current round trips, a flapping link then moved the role 3 to 5 times in 25 s, in 11 of 40 seeds. Only a gain that exists from the start is quick now.

A handover needs the successor to hold the whole log. After T seconds at k times the capacity, that takes T(k - 1) seconds. So the sequencer then asks the
other sites to treat it as silent. It must not resign meanwhile, since its neighbor would win with the longer log. Without the request, 3 of 60 seeds fail.

## Results

Single runs on a machine with a load average of 20 to 80, with data on tmpfs.

| Fault | Now |
|---|---|
| Central limited | No failed insert. Median 33 ms, against 32 with central cut off; p99 595 ms in the first 15 s, then 37 against 38 |
| Central returns at 200 ms | The role stays in east; median 32 ms |
| One link at 800 ms | No view or route change in those 20 s |
| None, at 100,000 offered writes/s and a load average of 84 | No handover in 20 s |

## What remains

- A link at its limit, on which one message in twenty is retransmitted, can have a better median than the relay and a worse p95. The estimate follows means, and may keep it.
- Seeds 191, 389 and 1578 failed in 747c404c. In the first two, central's links carry just under three times the log. In 191 an origin's queue is charged only to the sequencer, so the role goes
  to its neighbor behind the same link. In 389 a congested relay counts as stalled, and the sequencer has no route to one node for 3 s. Neither was fixed.
  Any change of the event order moves such seeds. With the fixes of 0.5.0 those three pass, and 25 minutes of CPU time found no other, so no test expects the failure.
  `quorate-simulator --scenario slow-parts --expect latency --count 10000` searches for it.
- Each retry of a link or sequencer that is still limited costs about 2 s of slow commits.
- The congestion window's minimum of 128 KiB per flow overfills links of a few Mbit/s, which then lose heartbeats too.
- A sequencer of release 0.3.0 keeps the role in a congested site. Its followers ignore the request for an election, so a new sequencer needed two attempts, 4.6 s apart.
