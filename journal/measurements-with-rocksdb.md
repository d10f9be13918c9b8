# Measurements up to 951e4d8

These runs predate the [table files](table-files.md), replay, locks and fast failover. They are the baseline of
those changes; [Performance](../docs/performance.md) has the present figures.

All figures are from `evening-sort` ([Benchmark](../docs/benchmark.md)) on five nodes and the emulated
three-site network: round trips of 12, 20 and 30 ms, 0.1% loss, encrypted peer links, unencrypted client
connections, every commit synced, and row expiry after 30 s. Unless a section says otherwise, the nodes,
the clients and the emulator share one 32-core AMD EPYC virtual machine with 125 GiB and one disk; the
clients get eight of the processors. Its host has other tenants, and one binary's saturation varies by
half from run to run, so slashes separate repeated runs and the bad ones are included. The commands need
root, `make build` and `python3-psycopg`.

## Targets

| | Measure | Target | Measured | Met |
|---|---|---|---|---|
| T1 | Write p99 at 60,000/s, over 5 minutes | 50 ms at every site, then 30 ms | East 31 / 24 / 34, central 29 / 22 / 31, west 41 / 34 / 45 | 50 ms, on one machine; 30 ms never in west |
| T2 | Highest rate with p99 ≤ 100 ms | 150,000/s | 100,000 / 60,000 / 100,000, for 15 s each | No |
| T3 | T2 against the peers' best saturation | 10x each | Galera 15x / 8.9x / 15x, PostgreSQL 7.5x / 4.5x / 7.5x, from separate runs | Galera in two runs of three |
| T4 | Read p99 at 60,000/s | 2 ms; linearizable within T1 | 3.4 / 1.8 / 1.9 ms; linearizable 35 / 29 / 35 ms | In two runs of three |
| T5 | Commit gap when another node fails; the sequencer | 100 ms; 1 s | 10 ms; 499 ms | Yes |
| T6 | Flapping at 60,000/s: commits within 1 s; time to sync | 99%; 3 s | At least 99.29%; 2.7 s. Separate machines: 98.7%; 6.1 s | On one machine |
| T7 | Catch-up of 45 million write-sets; others' p99 | 3 minutes; 1.2x | Separate machines: 137 s; 1.02x. One machine: 77 s; 1.5x | On separate machines |
| T8 | Snapshot rate; others' p99 | 80% of the limit; 1.2x | 74%; 3.1x at 60,000/s. Separate machines at 25,000/s: 100%; 1.17x at 50 MiB/s, and 82%; 1.33x at 100 MiB/s | Only at 50 MiB/s |
| T9 | Restart of all nodes at 60,000/s | 10 s | All synced 3.8 s after they start | Yes |
| T10 | One hot row | 10,000/s without aborts | 10,000/s at a p99 of 25 ms; no aborts | Yes |
| T11 | Memory; per idle connection | The budget; 64 KiB | 5.6 of 12.6 GiB; 754 of 1,024 MiB in overload, but 305 of 265 MiB; 23 KiB with TLS | Except the smallest budget in overload, and mapped temporary files |
| T12 | Data 10 times the memory | T1 holds; constant start-up | 11 GB: p99 93 ms at 40,000/s, saturated at 60,000/s; start-up at most 0.5 s at 5 to 15 GB | Start-up only |

## The evening peak

`tests/benchmarks/measure.py peak` at `34d8e15`: 60,000 writes a second for 300 s, 10 million parcels, 10,200
connections. All three runs passed the data check, and no transaction failed. Counts are the first run's.

| | Count | p50 ms | p99 ms | p99.9 ms | Aborts |
|---|---|---|---|---|---|
| All writes | 18,008,922 | 17.4 / 16.5 / 16.5 | 35.3 / 28.9 / 35.6 | 52 / 59 / 59 | 3,571 |
| Scan | 16,585,460 | 17.4 / 16.5 / 16.5 | 35.1 / 28.8 / 35.3 | 51 / 58 / 58 | 0 |
| Resend | 164,217 | 17.5 / 16.6 / 16.6 | 34.6 / 28.4 / 34.3 | 48 / 46 / 56 | 0 |
| Reroute | 899,005 | 18.4 / 17.4 / 17.4 | 38.4 / 30.7 / 37.6 | 65 / 73 / 67 | 3,571 |
| Depot counter | 360,240 | 17.8 / 16.9 / 16.9 | 38.1 / 32.5 / 38.4 | 57 / 65 / 61 | 0 |
| Writes in east | 7,198,161 | 17.2 / 16.5 / 16.5 | 30.8 / 23.9 / 34.3 | 48 / 57 / 57 | 1,284 |
| Writes in central | 7,206,845 | 16.8 / 16.1 / 16.1 | 28.9 / 22.1 / 31.5 | 45 / 55 / 51 | 1,287 |
| Writes in west | 3,603,916 | 25.6 / 24.8 / 24.8 | 41.5 / 33.5 / 45.1 | 74 / 72 / 68 | 1,000 |
| Tracking | 1,618,334 | 0.6 / 0.5 / 0.5 | 3.4 / 1.8 / 1.9 | 12 / 4 / 6 | 0 |
| Linearizable tracking | 179,516 | 17.5 / 16.6 / 16.6 | 34.8 / 28.5 / 34.6 | 49 / 63 / 57 | 0 |

The longest commit gap was 18 / 89 / 41 ms. The five servers used 205 / 194 / 195 us of CPU per write, and the
clients about 67. The median is 4 to 6 ms above the floor of 12, 12 and 20 ms;
[the journal](evening-peak.md#the-roofline) has the roofline.

The host withheld 1.6 / 0.05 / 0.04 processors on average, which `quorate-bench` reports as steal time. **T1 needs
a host that withholds little**: on another machine, seconds with 4 or more processors of steal had a median p99 of 67 to
134 ms. A traced 5-minute run there, whose steal was not recorded, had 115 ms.

`measure.py capacity --duration 15 --skip-check`, in turn with the runs above. A series ends at the first p99 above 100 ms;
the second ended at once, so its T2 is the rate of those runs.

| Offered | p50 ms | p99 ms | Server CPU per write, us |
|---|---|---|---|
| 100,000 | 20 / 36 / 18 | 45 / 161 / 63 | 147 / 135 / 148 |
| 125,000 | 108 / not run / 28 | 1,343 / not run / 196 | 127 / not run / 133 |
| Closed loop: 156,727 / 157,491 / 222,184 | 61 / 59 / 43 | 133 / 137 / 81 | 92 / 110 / 90 |

**T2's first limit is the one disk that the five nodes share.** At 100,000 a second they write about 600 MiB/s, and a
write takes 0.3 to 0.4 ms. In the seconds that ended each series it took 3 to 7 ms, at 400 to 500 MiB/s, and commits paused
for up to 117 ms. With the data directories in memory (`TMPDIR=/dev/shm`), which is not durable, three series on another machine held
150,000 at a p99 of 57 / 51 / 88 ms and 175,000 at 70 / 56 / 63 ms. The next limit is processors: with the clients, a write costs 150 to 200 us near 150,000 a second, of
the 213 us that 32 processors allow, and a third of that is the kernel's TCP path.

## Galera, PostgreSQL and the baseline

`measure.py capacity --duration 15`, and `galera` and `postgres` with `--duration 10`, all with 10 million parcels
and `--skip-check`. Quorate and PostgreSQL alternated on one machine; Galera ran afterwards on another of the
same kind. The peers also need `packaging/peer-packages.txt`; `tools/peers/peer_cluster.py` has their settings.
They use all processors, BBR, no encryption, batched deletes, and 1,000 or 2,500 connections, whichever is faster.

| | Quorate, `91e9cf9` | MariaDB 10.11 with Galera 4 | PostgreSQL 15, `ANY 2` |
|---|---|---|---|
| Saturation, writes per second | 155,090 / 200,644 / 191,579 | 6,531 / 6,736 / 6,698 | 8,622 / 13,342 / 13,037 |
| Rate before the first p99 above 100 ms | Under 60,000 / 60,000 / 125,000 | Under 1,000 in each | Under 4,000 / 4,000 / 8,000 |
| Server CPU per write at saturation | 129 / 98 / 106 us | 1,860 / 1,734 / 1,753 us | 912 / 824 / 815 us |

Quorate saturates at 23 times Galera's rate and 11.6 times PostgreSQL's, comparing its worst run with
their best. Each of its three series ended at a step with one commit gap of 83 to 114 ms. With 1 million parcels, and all
three systems alternating on one machine, `16ae9de` had 29 and 12 times. Thread wake-ups are expensive on this
machine, which hurts the peers more; [separate machines](#separate-machines) has Galera's rate there.

![Write p99 against the offered rate](images/latency.png)

The figure also has the runs of `34d8e15` above.

`measure.py peak --duration 90` on the same machine, alternately. The first run of `16ae9de` lasted 300 s.
The baseline lacks `ALTER ROLE`, so it was built with one SCRAM iteration, which affects only logins.

| At 60,000 a second | Baseline, `117d672` | `16ae9de` |
|---|---|---|
| p99 ms | 1,036 / 4,784 / 1,761 | 75 / 178 / 50 |
| p99 of the median second, ms | 40 / 60 / 112 | 49 / 33 / not recorded |
| Server CPU per write, us | 258 / 253 / 253 | 207 / 200 / 198 |

## Failures

`measure.py failures --parcels 1000000`, at `4a011ba`: one 18 s run at 60,000 a second per fault. A killed or paused
node stays away for 4 s. Every data check passed.

| Fault | Longest commit gap | From restart to `synced` |
|---|---|---|
| West killed | 8 ms | 2.2 s |
| Both east nodes killed | 8 ms | 3.8 s |
| A follower paused | 10 ms | |
| The sequencer killed | 499 ms | 2.3 s |
| The sequencer paused | 488 ms | |
| The sequencer stopped with SIGTERM and restarted | 38 ms | |
| All five killed | 6.5 s, downtime included | 3.8 s |

`measure.py hot-row --duration 15` updates one row from all sites: 10,000 times a second at a p99 of 25 ms, and
270,000 in a closed loop, without an abort.

`measure.py flapping --parcels 1000000`: 5 minutes at 60,000 a second per target, with a change every 3 to
10 s. The share counts all 18 million writes, including those of a cut-off site's clients, which fail over.
The first two rows are from `b4063df` or earlier, and the others from `34d8e15`, with 0.7 processors of steal.

| Cut | Cuts | Longest commit gap | Within 1 s | Failed | Slowest return to `synced` |
|---|---|---|---|---|---|
| Link east-central | 21 | 31 ms | 99.998% | 0 | Never left |
| East | 21 | 23 ms | 99.37% | 1,717 | 1.7 s |
| West | 24 | 17 ms | 99.68% | 1,036 | 2.3 s |
| The sequencer's site, central or east | 22 | 587 ms | 99.29% | 1,836 | 2.7 s |

![Commits per 100 ms while links flap](images/flapping.png)

`measure.py soak --parcels 1000000 --memory-budget 1GiB --rate 20000 --duration 1800` ran `99dae80` on an 8-core
virtual machine, with row expiry and without a restart, a view change or a failed transaction. The data check
passed. Each range covers all five nodes and one minute:

| Minute | 2 | 10 | 20 | 30 |
|---|---|---|---|---|
| Storage, MiB | 269 to 455 | 286 to 490 | 307 to 549 | 328 to 593 |
| Log, MiB, of 1,024 retained | 477 to 726 | 967 to 1,021 | 961 to 1,021 | 960 to 1,019 |
| Resident memory, MiB | 521 to 589 | 518 to 589 | 523 to 588 | 526 to 599 |
| File descriptors, 2,040 of them clients' | 2,099 to 2,106 | 2,099 to 2,116 | 2,099 to 2,109 | 2,099 to 2,117 |

Memory and descriptors show no leak. The storage's minimum grows by 2 MiB a minute, which is 37 bytes for each row
of the audit table; those never expire, unlike the 33 million events. The median second's p99 was 40 to 80 ms
for 14 minutes, and then 130 to 220 ms, when steal time rose from under 30 ms a second to as much as 390.

The same command with `--loss-percent 1 --duration 600` also had no view change under load and no failed
transaction. Its longest commit gap was 44 ms, and its p99 283 ms, with the nodes' six processors 85% busy.

## State transfer

`measure.py incremental --rate 25000 --parcels 1000000 --duration 80` and
`measure.py snapshot --duration 40 --backlog 14000000`. The rate limit is the default 200 MiB/s.

| | Offered | Received | Transfer time | Write p99 before | Write p99 of the run with the transfer |
|---|---|---|---|---|---|
| Incremental | 25,000 | 47.6 million entries, 11.1 GB | 76 s | 27.6 ms | 41.2 ms |
| Snapshot | 60,000 | 5.2 GB, with 2.1 million entries after it | 34 s | 39.2 ms | 121 ms |

These are from `4a011ba`, with 0.3 to 1.0 processors of steal. The joiner shares the disk and processors with the
other nodes here; [Large data](#large-data) has snapshots between separate machines.

## Separate machines

Each node has its own virtual machine (8 AMD EPYC cores, 32 GiB) and a 4-core client machine in its site,
which connects with TLS. The command is that of [several client machines](../docs/benchmark.md#several-client-machines)
with `--retention-mode expiry --threads 3`. The hosts are shared and steal up to 1.3 of a machine's cores; the
machines of east-2 and west-1 were replaced for that reason before these runs. The network passes through
user-space tunnels:

| Limit | Measured | Consequence |
|---|---|---|
| Round trip | 3 ms within a site; 13.5 and 21.5 ms from central | The floors are about 16.5, 16.5 and 24.5 ms, and no read can meet T4 |
| One pair of machines | 520 Mbit/s for most pairs, up to 1.7 Gbit/s | Caps state transfer and relaying |
| One machine's output | 110,000 to 130,000 packets a second, behind a queue of 500 | At the peak the sequencer sends 60,000, or 40,000 with [relays](../docs/network.md#the-log-between-sites). A pause of the tunnel drops a burst |

With 10 million parcels and an MTU of 1500, at `ad2ee17`. **T1 and T2 are missed.**

| Offered | Seconds | p50 ms | p99 ms | p99 east, central, west |
|---|---|---|---|---|
| 25,000 | 15 | 17.2 | 30.7 | 26, 26, 35 |
| 60,000 | 300 | 23.2 | 50.2 | 56, 41, 57 |
| 60,000, again | 300 | 32.0 | 160 | 126, 196, 159 |
| 100,000 | 15 | 30.3 | 117 | 129, 112, 97 |
| 125,000 | 15 | 93.2 | 1,286 | 725, 1,360, 524 |
| Closed loop: 148,081 | 15 | 60.2 | 190 | 219, 145, 147 |

Only the second run at 60,000 included the data check, which passed. Its p99 follows the host: the sequencer's machine
lost 0.94 cores in the 124 seconds with a p99 above 100 ms and 0.15 in the others, against 0.03 in the first run.
An earlier 5-minute run, at `91e9cf9`, had a p99 of 147 ms: it did not relay at this rate, and the sequencer's
machine dropped 400 packets a second. At 125,000 a second that machine uses 6.2 of its 8 cores and drops 1,300
of 92,000 packets a second.

| Other runs | Commit | p99 ms at 25,000/s | p50 and p99 ms at 60,000/s | Saturation, writes/s |
|---|---|---|---|---|
| 5 nodes, without compression and relays | `b4063df` | | 26.1 and 200 over 30 s; 22.9 and 377 over 70 s | 77,300 |
| 3 nodes, likewise | `3f30edf` | 34.3 | 46.6 and 918 | 67,300 |
| 9 nodes, likewise, with 2 million parcels | `3f30edf` | 42.0 | | 58,000, and west fell behind |
| Galera, 5 nodes, with 1 million | | 76 at 1,000/s, 171 at 2,000/s | | 2,660; 4,460 with 64 appliers and a send window of 1,024 |

The first row ran before the two machines were replaced, and the others on another cluster of the same kind.
[The journal](sequencer-bandwidth.md) compares each change within one run.

### Faults at the peak

One run of 450 s at 60,000 writes a second, at `ad2ee17`, with a change every 3 to 10 s. Only the nodes were cut off;
their clients failed over, with `--spare-percent 20`. The 27 million writes passed the data check. Times to sync
are those of a site's slower node, from its first route to another site.

| Cut | Cuts | Synced within 3 s | Slowest |
|---|---|---|---|
| Link east-central | 3 | Never left | |
| West | 8 | 6 | 3.8 s |
| East | 15 | 8 | 6.1 s |
| Central | 5 | 5 | 3.0 s |

**T6 is missed.** A node fetches about 250,000 entries a second over these tunnels, so 3 s suffice for cuts of up to
about 8 s; twice a node was cut off again before it was synced. 98.7% of all writes committed within 1 s, those of the
cut-off sites' clients included, and 1,946 failed with an unknown outcome. The longest commit gap was 538 ms.
During one cut of the link, four seconds had a p99 of 0.7 to 1.9 s.

Three earlier runs of 6 to 10 minutes at the peak went through site cuts and every fault below. The clients of
`tests/cluster/faults` and `tests/cluster/promises` ran beside them and recorded 628,000 transactions. Their checkers
found no violation of P1 to P5, and the benchmark's 82 million writes passed its data check. A cut-off
node refused writes within 2.5 s. The table is the last run, `16ae9de` with 2 million parcels. Gaps are
counted in intervals of 100 ms.

| Fault | Intervals without a commit | Synced again after |
|---|---|---|
| The sequencer paused for 4 s | 2 | 1.6 s |
| One disk limited to 20 operations a second | 0 | |
| Two clocks wrong by an hour | 0 | |
| Power lost on all five; unsynced writes dropped | 25, downtime included | 1.3 s from the start |
| A machine replaced by an empty one | 0 | 70 s, for 1.75 GB |

**Catch-up (T7)** on `4f55cc5`, under 25,000 a second: 46.8 million entries, 11.0 GB, in 137 s. The
others' p99 was 41.0 ms before and 42.0 ms during it.

### One hour with random faults

`207029a` with the change to pins of `4f55cc5`, at 25,000 a second with a 4 GiB budget and 1 GiB of log.
There were 77 faults: kills of one, two and all nodes, pauses, restarts, emptied disks, and cut or
flapping sites and links. No node crashed. The 91 million writes passed the data check, 228,000 recorded
transactions passed the history check, and `quorate verify` agreed. 98.4% of the writes committed within
1 s, and 0.09% failed.

| Medians, lowest and highest node | First 10 minutes | Last 10 minutes |
|---|---|---|
| Resident memory, MiB | 1,791 to 2,225 | 1,908 to 2,054 |
| Storage, GB; the audit table grows by 4.5 million rows | 2.81 to 2.91 | 3.03 to 3.19 |
| File descriptors besides clients' | 94 to 95 | 97 to 99 |
| p99 of a second, ms, at the slowest client machine | 44 | 49 |

Each node restarted 10 to 17 times, so this run cannot show a slow leak in one process. The five processes at `ad2ee17`
ran through all of the runs above, with a 15.7 GiB budget. Between their 5th and 24th minute, both at the peak, descriptors
besides clients' stayed between 97 and 105, with up to 136 during the cuts. Resident memory grew from about 6,100 to 6,600 MiB, and its part outside
storage from about 870 to 990 MiB. That is too short to tell a slow leak from caches that fill.

## Large data

Five machines as above, with 8-core client machines in east and central, because TLS saturates 4-core ones.
Each node is in a memory control group of a tenth of the data, page cache included, and `memory_budget`
is half of that. Each figure is one run of 40 to 220 s. Steal time was up to 0.85 of a node's 8 cores.
[Sizing](../docs/sizing.md) extrapolates to 400 GB.

| Data | 5.5 GB | 11.0 GB | 15.4 GB, on `16ae9de` and other machines |
|---|---|---|---|
| Commit | `4ebfe58`; at 40,000/s one storage commit later | `d8abeed` | |
| Limit; budget; highest resident, MiB | 530; 265; 255, and 305 in overload | 1,050; 525; 442 | 1,470; 735; 492 |
| p50 and p99 ms at 25,000/s, on four nodes, a snapshot included | 25.6 and 52 | 25.5 and 55 | 22.0 and 44, on five, without one |
| p50 and p99 ms at 40,000/s | 55 and 3,015; p99 136 in central and 109 in west | 29.7 and 93 | |
| p50 and p99 ms at 60,000/s, with `sql_thread_count = 6` | Not held: 43,400/s | 84 and 676; with the default of 4, 129 and 2,933 | 58 and 762, with the default |
| Disk reads a second at the highest rate | 12,700 to 15,700 | 12,500 to 14,400 | 12,500 |
| Bytes written per byte of log at that rate | 9 to 11 | 6 to 10 | 6.4 to 7.4 |
| Restart after SIGKILL, idle, cold page cache | 0.4 s | 0.3 s | 0.5 s |

The overloaded run at 5.5 GB passed the data check; the others omit it. Start-up time does not grow with
the data. **T12's latency is missed.** At the peak the SQL loops are saturated, at 245 us per write, of
which RocksDB's look-ups are 38% and the disk read's system call 22%
([the journal](large-data.md) has the profile). With ample memory and a cache that was still
warming up, the same machines had a p50 of 45 ms and a p99 of 226 ms. The smallest budget is too small
for the peak: compaction falls behind, nodes leave `synced`, and the resident size, file mappings
included, passed the budget by 15%. A bulk load of 15 GB under a 1,500 MiB budget also outran compaction,
and nodes left `synced` for up to 25 s.

Snapshots to an empty node in the donor's site, under 25,000 writes a second on the other four. The p99
is that of the median second, before and during the transfer.

| Snapshot | Rate limit | Until installed | Share of the limit | p99 ms in the donor's site | Central | West |
|---|---|---|---|---|---|---|
| 6.4 GB | 50 MiB/s | 122 s | 100% | 36 and 42 | 35 and 37 | 54 and 47 |
| 13.1 GB, verified only at the end | 100 MiB/s | 152 s | 82% | 33 and 44 | 39 and 40 | 64 and 57 |

T8 holds at 50 MiB/s. At 100 MiB/s the donor's own clients see 1.33x. The log that follows took another
29 and 24 s, and in the first run central's p99 was 62 ms meanwhile. The checkpoint cost the donor at
most 323 MiB of disk.

## Overload

`measure.py overload --parcels 1000000 --memory-budget 1GiB`, on an 8-core AMD EPYC virtual machine, confines
the five nodes to four processors. Their capacity is the closed-loop rate over a minute, at the best of three
connection counts. Between two such measurements, 10,200 connections get twice the capacity for a minute, and
then half of it. Recovery is the time until three consecutive seconds have at most twice the usual p99, which
was 57 ms.

| Burst | Capacity before, after | Goodput, of their mean | p99 below 300 ms after | Recovery | Memory of 1,024 MiB |
|---|---|---|---|---|---|
| 1 | 24,000, 25,000 | 107% | 2 s | 3 s | 754 |
| 2 | 25,000, 22,800 | 101% | 2 s | 9 s | 754 |
| 3 | 22,800, 27,100 | 99% | 4 s | 6 s | 754 |

These are from `99dae80`; three bursts on `1127da4` had 95%, 96% and 109%, and recovered in 7, 16 and 13 s.
The slow end of a recovery is the compactions that the burst deferred. In each of those earlier bursts,
500 to 660 transactions started but did not commit within the clients' 10 s, beside about 1.8 million that did.

A node holds one request per connection and refuses none. Here the clients drop an arrival that finds no idle
connection within 100 ms. Clients that queue arrivals for 10 s instead keep the cluster saturated until their
own queue is empty, which took more than 35 s.

## Other workloads

`tests/benchmarks/workload_speed.py`: 36 pgbench clients, spread over the nodes, on loopback without
delay, with synced commits, `SERIALIZABLE` and 500,000 rows. Each figure is the median of three 2 s
runs, and PostgreSQL 15 alternates with the single node.

| Per second (worst run) | PostgreSQL | 1 node | 3 nodes | 9 nodes |
|---|---|---|---|---|
| Interactive, 4 round trips | 18,364 (17,588) | 25,880 (19,382) | 10,839 (10,811) | 9,540 (7,873) |
| Update | 18,759 (15,190) | 25,678 (25,211) | 16,238 (14,778) | 12,802 (9,783) |
| Update, unprepared | 14,036 (13,990) | 23,383 (22,695) | 15,629 (14,937) | 12,717 (9,936) |
| 100-row insert | 5,331 (4,954) | 7,207 (6,265) | 7,684 (5,423) | 5,737 (3,906) |
| Point read | 38,816 (35,813) | 356,732 (337,394) | 391,684 (366,524) | 547,188 (512,854) |
| Point read, unprepared | 43,980 (42,403) | 379,598 (360,304) | 430,853 (390,656) | 523,391 (512,566) |
| 100-row range read | 29,036 (23,907) | 120,665 (97,136) | 116,176 (92,429) | 66,685 (61,389) |
| Connect, read, disconnect | 1,074 (923) | 13,185 (11,337) | 15,741 (9,889) | 15,067 (12,729) |
| COPY, rows | 393,843 (322,779) | 449,845 (415,790) | 556,148 (410,553) | 496,843 (342,137) |

All nodes sync their logs to one disk here, which slows the writes of the larger clusters.
[The manual](../docs/sql-performance.md#writes-and-schema-changes) has the times of bulk writes and schema changes.

## Large transactions

On an 8-core AMD EPYC virtual machine, with small commits running beside the large ones:

| Work | Budget | Seconds | Small commits | Origin's memory |
|---|---|---|---|---|
| One node: 8 million narrow rows and a random index, in one transaction | 256 MiB | 59, and 5 to commit | At most 20 ms | 196 MiB anonymous |
| One node: 1 million rows of 1,000 bytes and a random index, in a control group of 512 MiB | 256 MiB | 10, and 11 to commit | p99 8 ms; one took 2.3 s | 150 MiB anonymous |
| Five nodes at 2,000 writes a second: 1,000 MiB in one transaction | 1 GiB | 33 | Longest gap 21 ms; p99 62 ms in the worst second | 1,413 MiB with its mapped temporary files; other nodes at most 571 |
| Three nodes, 8 connections: 2 million rows and a random index, in batches of 1.6 MiB | 4 GiB | 4.7 / 4.6 / 5.2 | At most 161 ms | |
| The same in staged batches of 5 MiB | 4 GiB | 4.9 / 6.4 / 5.9 | At most 139 ms | |
| 1.6 million in staged batches of 20 MiB | 4 GiB | 3.7 / 4.0 / 4.0 | At most 140 ms; 475 ms on another machine | |

The third row is from this command. [The journal](large-transactions.md) describes the others.

```sh
tests/benchmarks/measure.py large-transaction --large-mib 1000 --rate 2000 --parcels 100000 --duration 100 \
  --connections 1000 --memory-budget 1GiB
```
