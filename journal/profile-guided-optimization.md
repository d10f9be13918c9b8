# Profile-guided and link-time optimization

## Problem

A request runs through several hundred functions with cold caches, and [none exceeds 2%](origin-floor.md). What helps all of them
is less code on the path. [An earlier trial](request-cpu.md) without link-time optimization was rejected for its small gain.

## Measurements

Three clusters of three nodes ran at the same time on 14 processors of a busy machine, each with one loop and 680 connections per node, at 12,000
writes a second. Microseconds per write, in three intervals of 12 s, for commit 4fc9dadf and a profile of that commit:

| Build | SQL loops | Other threads | p50; p99 in ms |
|---|---|---|---|
| `-O2` | 76.6 / 77.2 / 79.4 | 87 / 104 / 89 | 18.9; 41.7 |
| ThinLTO, not position-independent | 74.3 / 74.7 / 76.7 | 85 / 104 / 87 | 18.7; 39.9 |
| Also the profile | 69.7 / 71.7 / 71.7 | 85 / 90 / 82 | 17.8; 37.1 |

That is 9% of the loops' time, of which the program's own code is only 40%. The training includes this workload.

The same profile was then used for a position-independent build of later code, with databases and collations added. Its loops took 86.7 / 89.7 / 95.7 us beside
93.9 / 97.2 / 102.9. On one node, alternating, in milliseconds for a million rows:

| | `-O2` | Release |
|---|---|---|
| `COPY` | 706 / 583 / 574 | 575 / 530 / 529 |
| `GROUP BY` | 32 / 22 / 30 | 25 / 30 / 36 |
| `CREATE INDEX` | 362 / 290 / 319 | 391 / 349 / 289 |
| `UPDATE` of a tenth | 299 / 316 / 308 | 270 / 282 / 272 |

127 clerk queries that the training lacks took 0.84 times as long by the geometric mean, and 1.19 times at worst (best of three each).

## The layout of the code

The build passed `-fsplit-machine-functions` to the compiler only. With ThinLTO the linker generates the code, so the flag did nothing, and mold left the hot functions
spread over 18 MB. I expected several percent from fewer misses of the instruction TLB. The nodes of one cluster ran different links of the same objects, at 4,000 writes a second
and loop, on a busy machine. Microseconds of the SQL loop per write, in three intervals of 10 s:

| Link | Hot code | SQL loop |
|---|---|---|
| mold, as before | Scattered | 77.1 / 76.5 / 82.0 and 80.2 / 77.2 / 81.6 |
| lld, with the hot functions together | 1.6 MB | 75.1 / 79.9 / 84.4 |
| Also cold blocks split off, and ext-TSP block placement | 1.0 MB | 79.3 / 75.3 / 79.7 and 78.9 / 80.4 / 80.4 |

There was no gain, so the flag is gone and the linker stays.

## The profile of 0.6.0

The question was whether the [restored work](unreleased-work.md), with the fixes of 0.5.0 and a profile recorded on 3e976d63, is as fast as it was alone. The two commits alternated, each with
its own profile and client, on an otherwise idle machine of 32 cores (AMD EPYC). The command was `measure.py peak --parcels 3000000 --duration 40`, and every data check passed.

| At 60,000 writes a second | 747c404c | e1ef5d5e |
|---|---|---|
| Write p99, ms | 27.9 / 24.6 / 24.4 | 24.8 / 24.6 / 24.4 |
| Write p99.9, ms | 33.3 / 30.8 / 30.3 | 30.7 / 30.3 / 30.3 |
| Five servers' CPU per write, µs | 154 / 153 / 148 | 159 / 153 / 151 |
| Of that, in the first 32 s: SQL loops | 80.5 / 81.0 / 81.1 | 86.7 / 83.8 / 81.7 |
| Protocol threads | 32.3 / 31.6 / 31.7 | 32.7 / 32.0 / 31.4 |
| Apply threads | 9.8 / 10.7 / 10.5 | 11.3 / 10.7 / 10.2 |
| Steal time, processors | 0.02 / 0.02 / 0.01 | 0.09 / 0.02 / 0.01 |

The medians of the p99 and of the CPU time are equal. The SQL loops took 0.6 to 6.2 µs longer in each pair, or 3% by the medians; the largest difference came with the most steal time. I did not trace it.
The new profile's own gain was not measured.

## Decisions

| Question | Choice |
|---|---|
| Train in `make build`, or commit the profile? | Committed: 3.5 MB, or 0.5 MB compressed. Training needs root, a second build and seven minutes, and no two runs give the same program |
| A stale profile | A changed function is compiled without one, so only speed is lost. `tools/update-profile` records it again |
| Functions that the training never calls | Left out of the profile, or they would be optimized for size |
| Position-independent code | Kept, for address randomization. Its share of the second row was not measured |
| The test preset | Has neither: one link took 33 s, and there are about 40 programs. `QUORATE_BINARY_DIRECTORY` runs the cluster tests on the release |
