# A sequencer on a starved host

## Problem

Five separate virtual machines carried the full-size peak at a median of 25.6 ms and a p99 of 55 ms. Minutes later, the
same processes gave 38.9 and 90 ms. Only one thing had changed: the sequencer's host now withheld 1.0 to 1.7 of its 8
cores, where it had withheld none. Every message through that host waited, so the ordering stage of all four other nodes
grew by 8 to 13 ms. Its neighbor in the same site was healthy, and the role stayed where it was, because distances use
the lowest round trip of several minutes. That was [deliberate](separate-machines.md#the-sequencers-role-moved-under-load).

## Options

| Signal | Verdict |
|---|---|
| Steal time from `/proc/stat` | Not built. It names one cause, and misses a busy neighbor process or a bad network card |
| The time of log syncs | Not built. It rose from 1.2 to 6 ms here, and does not depend on the role. But a slow disk alone is no reason to move the role: the same quorums wait for it afterwards |
| **The excess of the round trips over their minimum, on the best link** | Kept. A slow host prolongs all of its links, and a healthy one has at least one prompt link. Heartbeats already measure it |

The kept signal does depend on the role, since an overloaded sequencer has queues of its own. That is what once moved the
role back and forth. So a host must have been fast for 3 s as the sequencer before its delay counts after 3 s. Otherwise it
counts after 5 minutes. An overload then moves the role once, and the successor, slow from its first second, keeps it.

## Result

The same machines, one run before and one after, while that host stayed starved (0.7 to 2.6 cores of steal). The role
moved 3 s after the load began.

| | East | Central | West |
|---|---|---|---|
| Before: p50 / p99, ms | 34.8 / 78 | 38.9 / 98 | 47.1 / 93 |
| After | 31.6 / 62 | 33.5 / 91 | 41.0 / 69 |

Central still contains the starved node, whose own clients gain nothing.

## What did not help

- **Pinning threads.** These guests' kernel packs threads onto few processors, and the protocol thread spent 0.16 to 0.25 s per
  second in the run queue. One run changed the affinity every 10 s. The median second's p99 was 73 ms unpinned, 77 with a processor
  for each SQL loop, and 82 with the protocol and network threads pinned too.
- **Looking for a queue in the transport.** Its windows never fell below 2 MiB, and no message waited for them.
- **Looking for disk stalls.** In 38 s of block traces, each node's disk paused for over 4 ms between 7 and 53 times, for 15 ms at most.
