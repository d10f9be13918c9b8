# Measurements between 0.4.0 and 0.6.0

These left [the manual](../docs/performance.md) with release 0.6.0. Its first paragraph gives the workload. Slashes separate repeated runs.

The first four sections are of the [unreleased work](unreleased-work.md) that ended in 747c404c. It called itself 0.4.0, and so do their tables; it lacked
the fixes of 0.5.0. The commits that they name are steps of that work, which the history holds as one commit. Their targets are those of that time.

## Cached data

The nodes, the clients and the network emulator share one otherwise idle 32-core AMD EPYC virtual machine
and its one disk. Events expire after 30 s. Unless stated, the runs of this section are of commit 76815701, and each passed its data check.

| 5 minutes at 60,000 writes a second, 10 million parcels | Target | Measured | Met |
|---|---|---|---|
| Write p99 in east, ms | 20 | 17.5 / 17.8 / 18.0 | Yes |
| Write p99 in central, ms | 20 | 17.3 / 17.5 / 17.8 | Yes |
| Write p99 in west, ms | 27 | 25.9 / 26.2 / 26.5 | Yes |
| Write p99.9, ms | 50 | 30 / 34 / 30 | Yes |
| Read p99, ms | 2 | 1.0 / 1.0 / 1.1 | Yes |
| Linearizable read p99, all sites, ms | | 23.7 / 23.9 / 24.1 | |
| Five servers' CPU per write, µs | 120 | 165 / 168 / 169 | No |
| Steal time, processors | | 0.02 / 0.03 / 0.04 | |

| Peak season, 3 million parcels | Target | Measured | Met |
|---|---|---|---|
| 40 s at 120,000 writes a second: write p99 in east, ms | 40 | 37 / 34 / 26 | In these short runs |
| In central | 40 | 37 / 34 / 27 | In these short runs |
| In west | 40 | 50 / 44 / 38 | No |
| Steal time, processors | | 0.19 / 0.07 / 0.02 | |
| Saturation, writes a second (`measure.py capacity --duration 15`) | 250,000 | 176,000 | No |
| Its CPU per write, µs | 80 | 111 | No |

### Against earlier versions

These runs alternated, with one client program. `--server-directory` selected the server. The first version lacks row expiry and `ALTER ROLE`, so
its events were deleted by statements, and it was built with one SCRAM iteration, which the other versions get through that statement.

| `measure.py peak --parcels 1000000 --duration 30` | 0.4.0 | 0.3.0 | The first version, 117d672 |
|---|---|---|---|
| Write p99, ms | 25.0 / 26.6 / 25.6 | 1,204 / 92 / 103 | 76 / 69 / 93 |
| Write p99.9, ms | 35 / 46 / 44 | 1,597 / 174 / 270 | 131 / 117 / 145 |
| Five servers' CPU per write, µs | 162 / 175 / 166 | 216 / 208 / 206 | 233 / 226 / 226 |
| Steal time, processors | 0.02 / 0.50 / 0.08 | 0.07 / 0.13 / 0.14 | 0.22 / 0.10 / 0.04 |

| `measure.py peak --parcels 3000000 --duration 50` | 0.4.0 at 248f00a5 | 0.2.0 |
|---|---|---|
| Write p99, ms | 26.5 / 25.9 / 25.9 | 27.5 / 27.5 / 27.5 |
| Write p99.9, ms | 33 / 31 / 32 | 74 / 51 / 43 |
| Five servers' CPU per write, µs | 170 / 164 / 168 | 198 / 195 / 197 |
| Steal time, processors | 0.17 / 0.01 / 0.02 | 0.07 / 0.03 / 0.22 |

### Failures

Each fault ran once, at 60,000 writes a second with 1 million parcels. In `measure.py failures`, a fault lasts for 4 s of an 18 s run. The last column includes the
clients of the failed nodes, and counts a write with an unknown outcome as failed unless it can be resent.

| Fault | Target for the longest commit gap | Measured | The run's writes |
|---|---|---|---|
| East is killed | 30 ms | 6 ms | p99 of 41 ms; 82 failed |
| The sequencer is killed | 150 ms | 104 ms | p99 of 42 ms; 16 failed |
| The sequencer pauses | 150 ms | 103 ms | p99 of 196 ms; 3 failed |
| The sequencer's site is cut off | 250 ms | 152 ms | p99 of 795 ms; 84 failed |
| All nodes are killed | Writes 5 s after the start | Synced after 1.6 s | p99 of 9.9 s; 2,347 failed |
| The east-central link is cut 22 times in 5 minutes (`measure.py flapping`) | 99.9% commit within 1 s | 7 ms | p99 of 56 ms, p99.9 of 114 ms; none failed |

One run of `transfers.py catch-up --rate 25000 --parcels 3000000` on commit 248f00a5 caught up 48 million entries in 106 s; the target is 90 s for 45 million.
The median second's write p99 rose from 25.5 to 27.4 ms, and the worst second had 178 ms.

## Data ten times the memory

Each node has its own virtual machine with 8 cores, and so has each node's share of the clients,
with 4. The data is 16 million parcels with 12 events each, which expire as fast as new ones arrive.
A control group limits each node to 1.2 GB, page cache included. The settings are the defaults, except for
`log_retention_size`. The command is that of [several client machines](../docs/benchmark.md#several-client-machines), with
`--parcels 16000000 --events-per-parcel 12 --retention-mode expiry --rate 60000 --threads 2`.

These machines share their hosts, which withheld up to 0.6 cores from a node, and 1.4 after east's loss. Their network passes through user-space tunnels
with packets of 60,000 bytes, and a round trip inside a site takes at least 2 ms. Each case ran once, in this order, on commit bb4e8de1. The data check passed after the first and the last.

| Case | Target | Measured | Met |
|---|---|---|---|
| 60,000 writes a second for 10 minutes | Write p99 of 50 ms | 93 ms in east, 62 in central and 494 in west; 121 ms in all, and a p50 of 31. None failed | No |
| Its reads | p99 of 5 ms above the round trip | 66 ms | No |
| Its CPU per write, five servers | 200 µs | 255 µs | No |
| East is lost, and its clients use central, for 2 minutes | p99 of 100 ms | The rate is carried. One node's clients wait up to 4.8 s at first; after 45 s, a second's p99 is 190 to 680 ms | No |
| A node misses 48.7 million entries, and returns under 25,000 writes a second | 45 million in 90 s; p99 within 1.2 times | 120 s. The median second's p99 rises from 45 to 60 ms | No |
| All nodes are killed at the peak, and start with cold caches | Writes after 5 s, usual latency after 30 s | Synced 1.3 to 1.7 s after the start, and the earlier p99 returns after 17 s. 189 counter updates have an unknown outcome | In this run |

An [earlier run](separate-machines.md#release-040-at-full-size) of the first case had 84 ms, and 52 to 55 ms on four of the nodes. Both precede
the present [placement of threads](thread-placement.md), which is unmeasured on such machines.

## Bulk work

Beside 25,000 writes a second on five nodes, with data on tmpfs, `bulk_work.py copy index update` raised the median second's write p99 from 24 ms, or 30 in one run, to 43 to 72 ms. The target is 1.5 times.
Bulk work now [yields sooner](../docs/operations.md#bulk-work) than in those runs, which has not been measured on an idle machine.

## Galera and PostgreSQL

`tests/benchmarks/compare_peers.py` runs the cached workload on the three systems in turn. It needs `packaging/peer-packages.txt`, and
`tools/peers/peer_cluster.py` has the peers' settings. They use all processors, BBR, no encryption, batched deletes, and 1,000 or 2,500
connections, whichever is faster. These short runs of 4fc9dadf with [profile-guided optimization](../docs/testing.md#the-release-build) used an idle 32-core machine,
`--parcels 500000 --duration 6 --rates 125000 150000`, and a redo log of 1 GB for MariaDB.

| | Saturation, writes a second | Quorate's saturation over it |
|---|---|---|
| Quorate | 159,257 / 164,558 / 162,338 | |
| MariaDB 10.11 with Galera 4 | 5,226 / 5,166 / 4,698 | 30 / 32 / 35 |
| PostgreSQL 15 with `ANY 2` | 14,626 / 14,295 / 12,998 | 11 / 12 / 12 |

The targets, 30 and 15 times, apply to Quorate's highest rate with a p99 of 100 ms, and are missed: at 125,000 a second its p99 was
120 / 167 / 203 ms. No lower rate was run. Thread wake-ups are expensive on this machine, which hurts the peers more.

[Another page](../docs/sql-performance.md) compares single statements with PostgreSQL.

### Standard workloads

`tests/benchmarks/compare_workloads.py` runs them beside PostgreSQL with quorum commit, with clients at all five nodes' sites. These are short
alternating runs on a busy 32-core machine, in transactions a second. [The journal](standard-workloads.md) has the other modes.

| Workload | Clients | PostgreSQL, `READ COMMITTED` | Quorate | PostgreSQL, `SERIALIZABLE` | Quorate | With replay |
|---|---|---|---|---|---|---|
| pgbench, prepared, scale 10 | 5 | 116 / 134 / 130 | 58 / 61 / 60 | 52 / 54 / 48 | 200 / 197 / 207 | 285 / 291 / 291 |
| The same | 100 | 272 / 265 / 249 | 541 / 529 / 523 | 515 / 428 / 536 | 542 / 554 / 532 | 3,021 / 4,595 / 3,688 |
| sysbench, read-write | 500 | 5,301 | 5,429 | 347 | 252 | 223 |
| `tpcc`, three warehouses | 30 | 54 / 50 / 58 | 43 / 43 / 46 | 218 / 214 / 240 | 184 / 181 / 182 | 394 / 391 / 418 |

At `READ COMMITTED`, each write takes a round trip to a quorum, which PostgreSQL's clients at the primary's site do not pay.

## The released 0.4.0

Five nodes, the clients and the network emulator share a 32-core AMD EPYC virtual machine and its one disk. The command, which needs root and
`make build`, is `tests/benchmarks/commit_stages.py tail --parcels 3000000 --duration 30`. Only the last run, of 120 s, included the data check, which passed.

| At 60,000 writes a second | Measured |
|---|---|
| Processors that the host withheld | 3.8 / 1.2 / 0.5 |
| Write p99, ms | 34.3 / 29.6 / 28.7 |
| The last run's, in east, central and west; the target is 20, 20 and 27 | 21.9, 21.4, 31.9 |
| Write p99.9, ms | 43 / 37 / 37 |
| Read p99, ms | 3.8 / 2.3 / 1.8 |
| Five servers' CPU per write, µs | 200 / 201 / 210 |

A node with eight or more processors avoids the one that takes the disk's interrupts, because SQL threads there lengthen the tail. Each login waits for two
round trips to a quorum.

## Failures at the peak on 0.5.0

These are single runs at 60,000 writes a second, on a 32-core machine while other work saturated it, so they give no usable latency. Each passed its data check. The scripts of `tests/benchmarks` ran with `--parcels 3000000 --memory-budget 5GiB`.

| Failure | Command | Result |
|---|---|---|
| A node misses 45 million write-sets | `transfers.py catch-up --duration 240` | Synced after 190 s and 57 million entries. No write failed, and the longest gap between commits was 42 ms |
| It misses 60 million, which no log retains | The same run's second half | Synced after 17 s, by a snapshot and the log that follows it, 881 MB in all. No write failed; the longest gap was 62 ms |
| The east-central link is cut 23 times in five minutes | `measure.py flapping --duration 310 --targets east,central` | No write failed; the longest gap was 79 ms |
| The sequencer's site is cut off 26 times | The same with `--targets sequencer` | The longest gap was 271 ms, and the site was synced within 2.6 s of its return. 0.2% of the writes failed, most by the client's timeout of 10 s |
| All five disks lose power, three times | [`promise_run.py`](../docs/guarantees.md#run-the-checks) `--power-loss --faults kill_all --rate 60000`, [adapted](failures-at-full-rate.md) | No promise was violated. Commits resumed within 3 s, and reached the peak rate 15 s later |

## The peak before compiled requests

These runs of `measure.py peak --parcels 3000000 --duration 40` are of commit e1ef5d5e, on an otherwise idle machine of 32 cores. Each passed its data check, and no write failed.
[Another entry](profile-guided-optimization.md#the-profile-of-060) has their overall p99, CPU time and steal time.

| | Measured |
|---|---|
| Write p99 in east, ms | 17.7 / 17.2 / 17.0 |
| In central | 17.4 / 17.0 / 16.9 |
| In west | 25.9 / 25.3 / 25.3 |
| Write p50, all sites, ms | 15.6 / 15.4 / 15.4 |
| Read p99, ms | 1.0 / 1.0 / 0.9 |
| Linearizable read p99, ms | 23.7 / 23.4 / 23.4 |
| Longest gap between commits, ms | 3 / 2 / 2 |

## The mixed evening before the last profile

The three runs of commit 8e0caa9b in [its entry](mixed-evening.md#with-reports-parked-replays-and-replays-of-rows) carried 60,083 / 60,185 / 60,016 writes a second, with 215 / 213 / 212 µs of CPU per write. Each run's slowest report took 0.6 s.
