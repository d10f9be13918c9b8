# Compiled requests

## Problem

Five servers spent 153 us per write at the peak, and the SQL loops 82 to 94 of them. [An earlier estimate](origin-floor.md) gave compiled
plans 4%, because it counted the operators alone. Those take 8 us, and the layers around them 34: Bind, portals, frames, the replay log, the
write buffer, the read-set and the commit driver. A prototype that was hard-coded for the benchmark's scan saved 28% of a loop.

## Designs

| Design | Result |
|---|---|
| Fuse Bind, Describe and Execute, without portals and statement retries, on an ordinary transaction. Detach its commit | At most 3 us of 93, by one profile. Not committed |
| Detach the commits of the general path, so that no fiber or transaction waits | 92.1 us against 89.2. Commit `264ad654` has it, and `fbcc9f5a` removes it |
| **Run the ordinary operators on a `DirectWorkspace`, and detach its commit** | 7 to 12 us. Kept |
| Separate code for point writes, as in the prototype | Not built: it would repeat `RowWriter`, and miss its later changes |

Wrong guess: the first design assumed that the layers were slow because their data had left the cache during the commit's wait. With
everything destroyed before the wait, `~Transaction` still took 0.96 us instead of 1.11. A loop sleeps between requests, so its code is probably
cold too; the machines have no counters to show it. The cost follows the amount of code that runs.

**The allow-list is the implementation.** In direct mode, a `Transaction` has no `State`. About twenty methods call the workspace, and every other use of the
state throws. So a later feature takes the general path until someone adds it, and the row and index code is shared unchanged.

**What a discarded attempt leaves.** Nothing: access counts wait in a journal, statement statistics until the end, and the general run receives the
values that `nextval` has returned. Gaps are permitted, but a table with a foreign key would have counted 1, 3, 5. A cancellation or timeout is reported directly.

**A rejected commit runs again,** because only its write-set remains. After a lock's verdict, the general path would wait and validate instead. So an
attempt ends after about a millisecond, which bounds the repeated work. The first test of stale snapshots found that the rerun kept the counts of `setval`
from the rejected attempt, and returned an outdated value. An independent test found a request that ran after a failed Close, instead of being skipped.

**Hot rows** need the replay log, so an attempt that has used one is discarded before its submission. That costs about as much as a completed one saves.
A shape that is discarded more often than not backs off to one attempt in 128.

**No cache of requests.** Eligibility is a flag of each plan, and the plan cache already covers the role, the search path and the catalog version. A cache
per sequence of statements could only keep the encoded reads of the catalog, which cost 0.8 us.

**Isolation levels.** The attempt is always serializable, and a rerun has the session's level. At `READ COMMITTED`, a write that has skipped a row takes the general path, which may wait for that row's lock.

A unit test compares the results and write-sets of random calls with those of an ordinary transaction. It fails without the recording of keys, of ranges or of deadlines, and without the visibility rule.

## Measurements

`evening-sort`, in us per write. A local switch alternated the paths every second within one run. Medians, and the range of the seconds:

| Setup | SQL loops, general | Compiled | All threads, general | Compiled |
|---|---|---|---|---|
| Three nodes of one loop, 12,000 a second, test build, busy machine | 84.9 (80 to 95) | 73.2 (69 to 85) | 199 | 184 |
| One node with 6 million parcels and their events in 600 MB, 12,000 a second, test build, busy machine | 111.3 (95 to 126) | 102.4 (95 to 118) | | |
| Five nodes, 60,000 a second, release build with a stale profile, 1.8 processors stolen | 89.2 (81 to 100) | 81.1 (70 to 93) | 167 | 168 |
| The same on another machine, 3.3 processors stolen | 96.8 (85 to 101) | 89.3 (76 to 95) | 182 | 171 |
| 4.1 stolen | 96.6 (82 to 100) | 88.5 (73 to 94) | 165 | 155 |
| **None stolen** | 82.9 (80 to 88) | **74.2** (71 to 81) | 156 | **148** |
| Saturated, 2.4 stolen: 152,000 and 148,000 a second | 76.5 (64 to 82) | 67.9 (54 to 73) | 124 | 119 |
| None stolen: 194,000 and 203,000 | 62.5 (57 to 69) | 55.1 (51 to 59) | 103 | 96 |
| None stolen: 189,000 and 196,000 | 64.7 (60 to 67) | 56.3 (54 to 58) | 107 | 98 |

All had GnuTLS, and the five nodes 5 million parcels. One more run of them stalled under steal, and gave no figure. The targets of 100 us at the peak and 70 saturated are missed.

A disk read neither leaves nor repeats the compiled path. The node under the memory limit completed 1.02 compiled requests per commit and abandoned 0.01, with the same reads and prefetches.
The gain is the same 9 us there, but a smaller share. Two separate runs on five machines with 33 GB did not show it: both took about 140 us per write in the loops.

`tests/benchmarks/request_cpu.py` on that 32-core machine: one node, 16 clients without TLS, us per transaction, medians of three short runs. PostgreSQL 15 ran without `fsync`.

| Case | SQL loop, general | Compiled | The whole node | PostgreSQL |
|---|---|---|---|---|
| pgbench, prepared: point read | 12.8 | 11.0 | 11 | 88 |
| Ten rows | 18.8 | 18.1 | 19 | 95 |
| Update | 30.5 | 25.9 | 62 | 136 |
| Insert | 28.9 | 25.5 | 61 | 106 |
| A pipeline of three statements | 34.4 | 29.1 | 65 | 170 |
| Unnamed: point read | 14.1 | 16.5 | 17 | 151 |
| Update | 34.3 | 29.4 | 69 | 198 |
| Simple: point read | 12.3 | 13.1 | 13 | 127 |
| Update | 27.9 | 25.1 | 58 | 169 |
| sysbench: `oltp_point_select` | 27.1 | 24.5 | 25 | 129 |
| `oltp_update_index` | 38.7 | 35.8 | 78 | 206 |
| The same two on another machine | 19.3; 33.7 | 19.5; 31.5 | 20; 65 | 98; 180 |
| `oltp_update_non_index`, there | 37.6 | 31.3 | 64 | 153 |
| `oltp_insert`, there | 34.7 | 33.0 | 67 | 178 |
| Never compiled: insert with a foreign key | 31.4 | 28.5 | 62 | 144 |
| A function that updates | 32.1 | 38.7 | 83 | 160 |
| `BEGIN` and `COMMIT` | 19.9 | 22.4 | 26 | 86 |
| A block of three statements | 91.9 | 94.2 | 156 | 398 |

The last four rows show the noise: up to 20%. So writes gain 2 to 6 us, and no gain of single reads is established. Every case costs less than in PostgreSQL.

So does `COPY` with 16 clients, in one run on a busy machine: 150 us against 200 for one row, and 1,900 against 4,500 for 1,000. With one client, one row took 500 to 600 us against 100.
Each commit then wakes the protocol, log and apply threads and syncs, and the loop's profile is flat.

## What stands in the way

The gain is a third of the prototype's. A profile of the five nodes' loops with compiled requests, in us per write:

| Part | |
|---|---|
| Kernel: `send` 18.5, `epoll_wait` with sleeping 14.3, `recv` 4.5 | 38.7 |
| TLS | 7.0 |
| Compiled requests | 16.2 |
| Of those: reads of the storage | 2.6 |
| Starting, driving and resetting operators | 3.5 |
| Parameters and messages | 1.6 |
| Encoding the write-set, and testing for hot rows | 1.1 |
| The general path: blocks, and the replays of hot rows | 7.5 |
| The connection's own code, mostly prefetching at the request and at its outcome | 2.4 |
| The loop, and starting fibers | 3.1 |
| The allocator | 3.1 |

The prototype had no operators, statistics or session, and decoded only two columns. Straight-line code for point writes could save 3 us, as a second executor. No other part is larger.
Omitting the prefetch at the outcome cost 2% more.
Inserts with a foreign key are not compiled, because their commit claims the referenced rows.
