# Measurements between 0.2.0 and 0.4.0

These figures belong to earlier releases, or to commits on the way to 0.4.0; "this release" is the commit that each names.
[Performance](../docs/performance.md) has the present ones. Slashes separate repeated runs.

## This release against earlier ones

The sections on hot rows, Galera and overload were measured on release 0.2.0 or earlier. These runs alternated on a 32-core AMD EPYC
virtual machine, with five nodes on one disk, cached data and 60,000 writes a second. `--server-directory` selected the server, so the
client and script were the same. The host was disturbed, and its steal time fell from run to run, which favors this release. Only this release's
last run, of 120 s, included the data check, which passed.

| `commit_stages.py tail --parcels 3000000 --duration 30` | This release (eb87b4bb) | 0.2.0 |
|---|---|---|
| Steal time, processors | 3.8 / 1.2 / 0.5 | 6.5 / 1.7 / 0.7 |
| Write p99, ms | 34.3 / 29.6 / 28.7 | 44.3 / 30.2 / 28.0 |
| The last run's, in east, central and west; the target is 20, 20 and 27 | 21.9, 21.4, 31.9 | 21.2, 20.4, 33.5 |
| Write p99.9, ms | 43 / 37 / 37 | 61 / 46 / 49 |
| Read p99, ms | 3.8 / 2.3 / 1.8 | 10.2 / 2.5 / 2.1 |
| Five servers' CPU per write, µs | 200 / 201 / 210 | 184 / 202 / 199 |

Release 0.3.0 synced each log write two or three times. In runs of 40 s, its write p99 was 104 / 103 / 102 ms against this release's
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

Each node has its own virtual machine with 8 AMD EPYC cores, and so has each node's share of the clients,
with 4. The data is 16 million parcels with 12 events each, which expire as fast as new ones arrive.
A control group limits each node to 1.2 GB, page cache included. The settings are the defaults, except for
a `log_retention_size` of 2 GiB. The command is that of
[several client machines](../docs/benchmark.md#several-client-machines), with
`--parcels 16000000 --events-per-parcel 12 --retention-mode expiry --rate 60000 --threads 2`.

These machines share their hosts, and their network passes through user-space tunnels. A round trip inside
a site takes at least 2 ms. The tunnels allow packets of 60,000 bytes.

One run of 10 minutes, on commit 2120d6a9, passed the data check, and no transaction failed.

| Measure | Target | Measured | Met |
|---|---|---|---|
| Rate carried | 60,000/s | 60,000/s | Yes |
| Write p99 in east, central and west | 50 ms | 117, 55 and 55 ms | No |
| Write p50 and p99, all sites | | 29 and 84 ms | |
| Read p99 | 5 ms above the round trip | 33 ms | No |
| Five servers' CPU per write | 200 µs | 219 µs | No |
| Loading with `COPY`, 1 MB per transaction | | Parcels 72 MB/s, events 100 MB/s | |

A node uses 2.3 to 3.2 of its 8 cores, reads 17,000 times a second and writes 25 MB/s of table files. The host of one node in
east withheld 1.4 cores, and that node's p99 was 144 ms. The other four lost up to 0.6 cores, and had 52 to 55 ms.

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
`make build`, is `tests/benchmarks/measure.py peak`. Three consecutive runs of 5 minutes on commit d4be684e passed the data check, with at most 0.04 processors of steal time.

| At 60,000 writes a second | Target | Measured | Met |
|---|---|---|---|
| Write p99 in east, ms | 20 | 19.3 / 19.2 / 19.6 | Yes |
| Write p99 in central, ms | 20 | 18.6 / 18.6 / 18.9 | Yes |
| Write p99 in west, ms | 27 | 28.3 / 27.9 / 28.5 | No |
| Write p99.9, ms | 50 | 31.5 / 30.7 / 32.1 | Yes |
| Read p99, ms | 2 | 1.2 | Yes |
| Five servers' CPU per write, µs | 120 | 174 / 172 / 177 | No |

One run of 60 s at 120,000 writes a second, with 3 million parcels, had a p99 of 30, 29 and 42 ms in the three sites; the target is 40 ms. Two such runs of 4e631fd4, built without a profile, had
146 and 58 ms in west. One run of 20 s saturated at 199,000 writes a second and 101 µs per write; the targets are 250,000 and 80.

The remaining figures for this machine are of release 0.2.0 or earlier. They use at most 1 million parcels, and runs of seconds.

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

## Loading

`tests/benchmarks/load_speed.py` copies text into one node, on tmpfs and 12 processors of a busy machine. The target of 200 MB/s is missed.

| Input | MB/s |
|---|---|
| 609 MB of parcels with a secondary index, one `COPY` | 209 / 163 |
| The same in 12 statements on 4 connections | 130 / 151 |
| 2,034 MB of parcels, one `COPY` | 147 / 161 |
| 426 MB of events, one `COPY` | 145 / 146 |


## Memory and catch-up

In one hour at 25,000 writes a second with a site lost three times, no node passed 834 MiB of a 900 MiB budget, and memory
stopped growing after 40 minutes ([method](bugs/memory-and-failovers-in-a-long-run.md)).

One run of `transfers.py catch-up --rate 25000 --duration 150 --parcels 2000000` on commit c4b01cd, on a busy machine, caught up
47.5 million entries in 74 s. The write p99 was 47 ms meanwhile, and 39 ms before.

Recovery from overload and transactions of 1 GiB have been
[measured only with RocksDB](measurements-with-rocksdb.md).
