# Overload

## Problem

At twice the capacity, goodput should stay above 90% of it, memory within the budget, and latency should
recover within seconds. None of that had been measured.

The first version of `measure.py overload` confined five nodes to four processors, took the closed-loop
rate of 10,200 connections as the capacity, and offered half of that, twice that for 15 s, and half again.

## Figures

Every run shared its four processors with other work, on a machine with a load of 60 to 115. Where it
was sampled, the nodes got between 30% and 90% of them, varying from second to second. So the capacity
changes between its measurement and the burst, and **these runs neither confirm nor refute the 90%**.

| Client timeout | Capacity | Goodput | Recovery | Peak memory of 1,024 MiB |
|---|---|---|---|---|
| 10 s, normal priority | 13,100/s | 32% | 13 s | 786 |
| 10 s | 18,200/s | 136% | 14 s | 831 |
| 3 s | 33,100/s | 54% | none in 20 s | 709 |
| 3 s | 17,600/s | 69% | 6 s | 602 |
| 3 s | 9,400/s | 151% | 4 s | 583 |
| 10 s | 14,500/s | 64% | none in 20 s | 619 |
| 10 s | 10,400/s | 196% | 0 s | 607 |
| 10 s, the nodes getting 62 to 93% in the burst | 17,300/s | 111% | 13 s | 674 |

All but the first ran at nice -15. Memory stayed within the budget, and every data check passed.

Recovery is mostly the client's own queue. In the second run, 15 s at 36,000 offered and 25,000 served left
165,000 requests, which take 13 s at a surplus of 13,000 a second; the median was back at 39 ms in the
second in which that queue emptied. The server holds one request per connection, so its own backlog is
about half a second. Refusing work would not shorten this, because clients retry until their timeout, and
so no admission control was added.

## What it found

- **Absolute thread priorities.** Flushes ran at nice 5 and compactions at 8 whatever the process's own
  value, so at nice -15 they got a hundredth of the others' weight while holding their locks. They are now
  relative. The noise hid any gain.
- **Reroutes fail first.** With half a second per round trip an attempt takes seconds, and the four losses
  before a reservation outlast the client's timeout: 117 of 36,000 in the second run, against 8 of 670,000
  scans.
- **False failovers, cause not found.** They came in most runs during the initial bulk load, up to one a
  second, with all peer routes flapping, and in several runs during the burst too. One sampled run showed no
  protocol thread stalled for 150 ms, which points at the datagram path or the emulator, or at the
  other work on those processors.
  With most other work kept off the four processors, the same load and a closed loop caused no loss of a
  node and about a dozen route changes per node, start-up included. So the other work is the likely cause.
  The sequencer's role still moved twice between the two central nodes, whose round trips include their
  queueing.

Two later runs had a goodput of 123% and 70%. In the second, throughput under constant overload moved
between 22,000 and 41,000 a second, so the ratio mostly compared two moments of a shared host.

## A sound measurement

| Flaw | Change |
|---|---|
| 10,200 connections in a closed loop are themselves an overload, so a collapse would have lowered the capacity too | The capacity is that of the best of 2,500, 5,000 and 10,200 connections. On a machine of its own they gave 25,800, 24,900 and 24,700 |
| Periods of 10 to 20 s gave 14,700 to 21,900 for one build, because five nodes flush and compact at the same moments | One minute each, with the capacity measured before and after each of three bursts |
| Recovery measured the clients' queue | `--queue-timeout 100`. With the 10 s queue, a 20 s burst had 88% and no recovery in 35 s, on three processors |
| Recovery was the first second with a good median | Three consecutive seconds with a good p99 |

Six bursts then had a goodput of 95% to 109%, and at most 754 of 1,024 MiB; [the measurements](measurements-with-rocksdb.md#overload) have the
table. The product needed no change for that.

**What remains of the recovery** is 2 to 5 s for the 10,200 requests in flight, and then compactions. At nice 8
they get 14% of the processors during the burst, and 25 to 30% for about ten seconds after it. No node's
applier lagged by more than 300 entries or stalled. Five nodes on four processors exaggerate this.

| Compaction threads, alternating | Seconds until the p99 is below 250 ms | Worst later second's p99, ms |
|---|---|---|
| Nice 8 | 4 / 3 / 5 | 618 / 196 / 1,277 |
| `SCHED_IDLE` | 2 / 2 / 1 | 194 / 243 / 358 |

`SCHED_IDLE` was not adopted. An unprivileged thread cannot leave it when the debt grows, so other work on
the host, or a longer overload, could starve compaction until writes stall. That was not tested.
