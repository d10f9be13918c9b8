# The commit pipeline

## Problem

A commit's median was 4 to 6 ms above the network's floor, and a slow second did not say where it was slow.
[Earlier attempts](evening-peak.md) could only compare whole runs.

## Stages

Each stage already has a position: received, durable, stable, applied. The protocol thread notes when each moves, which
gives a histogram per stage without a timestamp per transaction. The same record names the stage of a commit gap.

## Forwarding and compression

Forwarding ran on the protocol threads, with its own failure detector, and checksummed every batch again to find its position.
In the transport it uses the route table and needs no positions: when a forwarder fails, the last 150 ms are sent again, and the
log drops the duplicates. Outcomes now go from the applier straight to the SQL loops. Neither change shows in the table below
("two threads" against `951e4d8`); they were kept for the code that they remove.

## One thread on followers

Merging the network and protocol threads [had been rejected](transport-cpu.md) because of the sequencer's load. So the socket now
moves: the protocol thread serves it, except on the sequencer and above 64 MiB/s.

`tests/unit/benchmarks/commit_stages.py stages --parcels 1000000 --duration 12 --skip-check` at `10bfd65`: 60,000 writes a second
over TLS on an otherwise idle 32-core virtual machine, three alternating rounds. The first round had 0.7 to 2.2 processors
of steal, and the last under 0.1. Stages are the means of an east node in the last round.

| | Median second's p50, ms | CPU per write, us | Submission | Ordering | Log write | Quorum | Apply |
|---|---|---|---|---|---|---|---|
| `951e4d8` | 19.6 / 17.4 / 16.8 | 224 / 208 / 210 | | | | | |
| Two threads | 17.2 / 17.0 / 16.9 | 214 / 219 / 217 | 0.44 | 14.16 | 0.97 | 0.44 | 0.34 |
| **One thread on followers** | 18.9 / 16.5 / 16.1 | 202 / 210 / 205 | 0.44 | 13.82 | 0.96 | 0.24 | 0.40 |
| And no limit on the cycle rate | 16.3 / 15.7 / 16.0 | 211 / 214 / 216 | 0.41 | 13.55 | 1.01 | 0.22 | 0.34 |

The limit stays: without it the median second's p99 was 77 / 117 / 80 ms, against 35 / 55 / 36. The links' timer still ran on the
network thread in these runs, where a profile showed it at 3% of a follower's time; it has moved since.

**The goal of 2.5 ms above the floor is missed.** East's stages add up to 3.9 ms above 12. The emulator adds 0.4 ms, the sync
and the wait for the previous one 1.0, and the two batch intervals 0.6. The rest is about ten wake-ups. A profile of these threads
is flat: system calls and context switches are half of it, and only certification stands out. Not built: a log thread and an applier that take their
next batches without a round trip through the protocol thread, and direct I/O. By the stages above, each can gain 0.1 to 0.2 ms.

Switching ten variants every second on a machine shared with compilers showed nothing: the noise was 20 ms.
