# Overload

## Problem

At twice the capacity, goodput should stay above 90% of it, memory within the budget, and latency should
recover within seconds. None of that had been measured.

    tests/benchmarks/measure.py overload --node-processors 0-3 --parcels 1000000 --memory-budget 1GiB

It confines five nodes to four processors, takes the closed-loop rate of 10,200 connections as the
capacity, and offers half of that, twice that for 15 s, and half again.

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

Two later runs are in `docs/performance.md`. In the one with 70%, throughput under constant overload moved
between 22,000 and 41,000 a second, so the ratio mostly compares two moments of a shared host.
