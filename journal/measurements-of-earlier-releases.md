# Measurements of earlier releases

These left [the manual](../docs/performance.md) because no later release has repeated them. Its first paragraph gives the workload. Those of 0.1.0 are
[separate](measurements-with-rocksdb.md).

## 0.4.0 against earlier releases

The sections on cached data, hot rows, Galera and overload were measured on release 0.2.0 or earlier. These runs alternated on a 32-core AMD EPYC
virtual machine, with five nodes on one disk, cached data and 60,000 writes a second. `--server-directory` selected the server, so the
client and script were the same. The host was disturbed, and its steal time fell from run to run, which favors 0.4.0. Only 0.4.0's
last run, of 120 s, included the data check, which passed.

| `commit_stages.py tail --parcels 3000000 --duration 30` | 0.4.0 (eb87b4bb) | 0.2.0 |
|---|---|---|
| Steal time, processors | 3.8 / 1.2 / 0.5 | 6.5 / 1.7 / 0.7 |
| Write p99, ms | 34.3 / 29.6 / 28.7 | 44.3 / 30.2 / 28.0 |
| The last run's, in east, central and west; the target is 20, 20 and 27 | 21.9, 21.4, 31.9 | 21.2, 20.4, 33.5 |
| Write p99.9, ms | 43 / 37 / 37 | 61 / 46 / 49 |
| Read p99, ms | 3.8 / 2.3 / 1.8 | 10.2 / 2.5 / 2.1 |
| Five servers' CPU per write, µs | 200 / 201 / 210 | 184 / 202 / 199 |

Release 0.3.0 synced each log write two or three times. In runs of 40 s, its write p99 was 104 / 103 / 102 ms against 0.4.0's
28 / 26 / 27 ms, and its CPU per write 4% lower. A disk for each node, and `log_directory`, were not measured.

That tail came from SQL threads that ran on the processor with the disk's interrupts: with that processor excluded by `taskset`, the
old log had a p99 of 29 / 28 / 30 ms. A node with eight or more processors now avoids it.

| Measured only on 0.3.0 (08b2b46) | 0.3.0 | 0.2.0 |
|---|---|---|
| `quorate-bench job-queue --duration 10`, jobs a second | 887 / 883 / 877 | 925 / 941 / 938 |

Each login waits for two round trips to a quorum.

Single runs at 60,000 writes a second on commit c99d135, with five nodes and 1 million parcels on one machine, all passed their data check:

| Fault | Result |
|---|---|
| The east-central link flaps every 3 to 10 s (`measure.py flapping --duration 80`) | No write fails or takes a second |
| The sequencer's site flaps likewise | The longest gap between commits is 170 ms, and 458 writes get 08007 |
| All nodes are killed for 4 s (`measure.py failures`) | Synced 3.1 s after the start. 163,000 queued writes pass the client's timeout of 10 s |
| East returns after 55 s, on tmpfs, over links of 1,000 and 520 Mbit/s | Synced after 14 and 30 s. The worst second's p99 is 39 and 232 ms, and memory stays under 730 MiB of 900 |

## Data ten times the memory

These single runs were made only with release 0.2.0, whose p99 on such machines was 75 / 99 / 88 ms.

| Case | Target | Measured |
|---|---|---|
| Saturation | | 123,700/s |
| East is lost, and three nodes carry the peak | p99 of 100 ms | Each second's p99 is 210 to 1,570 ms; the disks are the limit |
| All nodes are killed and start with cold caches | Writes after 5 s, usual latency after 30 s | Synced after 1.5 to 2.0 s. The earlier p99 returned 15 s after the kill |
| Six cuts of a link or a site, the sequencer's included | Commit gap of 250 ms | 131 ms |

## Cached data

The nodes, the clients and the network emulator share one otherwise idle 32-core AMD EPYC virtual machine
and its one disk. There are 10 million parcels, and events expire after 30 s. The command, which needs root and
`make build`, is `tests/benchmarks/measure.py peak --duration 60`. Its runs alternated with the last version
that used RocksDB, and all passed the data check.

| At 60,000 writes a second | Target | Measured | With RocksDB | Met |
|---|---|---|---|---|
| Write p50, ms | | 16.3 / 16.3 / 16.3 | 17.8 / 16.8 / 17.5 | |
| Write p99 in east, ms | 30 | 37 / 40 / 28 | 109 / 41 / 32 | No |
| Write p99 in central, ms | 30 | 39 / 42 / 29 | 141 / 43 / 33 | No |
| Write p99 in west, ms | 30 | 51 / 53 / 39 | 207 / 55 / 43 | No |
| Write p99.9, ms | 50 | 96 / 112 / 48 | 319 / 101 / 82 | No |
| Read p99, ms | 2 | 20 / 22 / 11 | 91 / 19 / 10 | No |
| Longest commit gap, ms | | 12 / 34 / 5 | 156 / 72 / 68 | |
| Five servers' CPU per write, µs | 120 | 194 / 195 / 195 | 226 / 205 / 218 | No |
| Saturation, thousand writes a second | 200 at a p99 of 100 ms | 179 / 195 / 187 | 188 / 177 / 175 | No |

The SQL threads' profile is flat: 36% is the kernel, mostly TCP, 35% is Quorate and 15% is OpenSSL.

The remaining figures for this machine use at most 1 million parcels, and runs of seconds.

| Case | Script in `tests/benchmarks` | Measured |
|---|---|---|
| The sequencer is killed at the peak | `commit_stages.py` | Commits pause for 94 to 136 ms in 15 of 16 runs, and for 155 ms in one. The target is 150 ms |
| 12 table scans beside 25,000 writes a second | `interference.py` | The write p99 rises from 25 ms to 26 / 27 / 27 ms |
| 4,000 logins beside that load | `interference.py` | It rises to 27 / 27 / 27 ms |
| Saturation of 3, 5, 7 and 9 nodes | `measure.py capacity --node-count N` | 159,000, 166,000, 150,000 and 142,000 writes a second |

## Hot rows and bulk work

These are single runs of 20 to 135 s on the separate machines, with cached data.

| Workload | Target | Measured |
|---|---|---|
| `hot-row`: autocommit updates of one row | 30,000/s | Carried at a p99 of 36 ms, without an abort |
| `trailer-sort --trailers 1`: blocks on one row, with replay | 10,000/s | Carried at a p99 of 252 ms, without an abort |
| `trailer-sort`, with replay | 60,000/s at a p99 of 60 ms | 30,000/s at a p99 of 147 ms. It saturates at 44,600/s |
| Three connections insert 500,000 narrow rows per statement, beside 25,000 writes a second | Every node synced; p99 within 1.5x | 83 million rows in 110 s. Every node stayed synced, and the p99 was 69 ms, against about 50 before |

## Galera and PostgreSQL

`measure.py galera` and `measure.py postgres` run the cached workload on the one machine. They need
`packaging/peer-packages.txt`, and `tools/peers/peer_cluster.py` has their settings. They use all processors, BBR,
no encryption, batched deletes, and 1,000 or 2,500 connections, whichever is faster.

| | Saturation, writes a second | Quorate's worst run against their best |
|---|---|---|
| MariaDB 10.11 with Galera 4 | 6,531 / 6,736 / 6,698 | 26 times |
| PostgreSQL 15 with `ANY 2` | 8,622 / 13,342 / 13,037 | 13 times |

The peers' runs are older than Quorate's and did not alternate with them, and the ratios compare saturation, not the rate at a p99 of 100 ms.
So they do not show that the targets of 25 and 12 times are met. Thread wake-ups are expensive on this
machine, which hurts the peers more.

[SQL](../docs/sql-performance.md), [Query planning](../docs/query-planning.md#speed-beside-postgresql) and
[Schema](../docs/sql-schema.md#speed-beside-postgresql) compare single statements with PostgreSQL.

## Overload

In one hour at 25,000 writes a second with a site lost three times, no node passed 834 MiB of a 900 MiB budget, and memory
stopped growing after 40 minutes ([method](bugs/memory-and-failovers-in-a-long-run.md)).

One run of `transfers.py catch-up --rate 25000 --duration 150 --parcels 2000000` on commit c4b01cd, on a busy machine, caught up
47.5 million entries in 74 s. The write p99 was 47 ms meanwhile, and 39 ms before.

Recovery from overload and transactions of 1 GiB have been
[measured only with RocksDB](measurements-with-rocksdb.md).

## Promise checks

In these runs of release 0.2.0, on a shared machine, no check reported a violation. The upgrades started from
release 0.1.0. The counts leave out the 2.5 million writes of `evening-sort`.

| Seed | Options | Seconds | Faults (kinds) | Transactions | Acknowledged writes | Unknown outcomes |
|---|---|---|---|---|---|---|
| 575619 | | 145 | 9 (9) | 19,115 | 6,411 | 332 |
| 242791 | | 206 | 21 (all 20) | 32,320 | 13,553 | 561 |
| 457878 | `--upgrade-from` | 232 | 25 (all 21) | 31,615 | 12,651 | 575 |
| 165749 | `--power-loss --rate 6000` | 236 | 4 (4) | 35,133 | 13,840 | 220 |
| 887216 | `--power-loss --rate 10000 --faults` | 174 | 14 (5) | 19,332 | 5,724 | 646 |
| 527188 | `--power-loss --rate 5000 --upgrade-from` | 143 | 12 (all 7) | 23,214 | 9,097 | 255 |
| 821449 | `--heavy --faults` | 257 | 9 (6) | 36,426 | 20,260 | 229 |

Five later runs, with 62 faults and 139,000 transactions, also had no violation.

In the table's runs, nodes lost power 130 times. Kills and pauses hit a relay 4 times, a snapshot 14 times, a joiner that
was deleting its data once, and a commit from temporary files 3 times.
