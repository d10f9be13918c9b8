# Checking the promises from outside

## Problem

The table files, recycled log segments, locks, replay and the `ttl` history arrived together. A review of
the recorded run by somebody who wrote none of them showed that it could miss faults in each:

| Gap | Addition |
|---|---|
| Two kinds of lock, at one level, which `--weaken` did not remove | Six kinds at three levels, `FOR SHARE` against plain writers, and a `SKIP LOCKED` queue. With `--weaken`, the two exclusion checks reported 118 and 44 violations in one minute |
| Replayed blocks were increments without a result | Blocks branch on a result and return volatile values. A third of the bank, phantom, unique-key and foreign-key writes enable replay |
| No `ttl` ever changed | Each change inserts its ordinal in the same block, which gives the order and the outcome even after 08007. The check derives an earliest and a latest expiry for each row |
| Kills kept the page cache, at 170 transactions a second | `--power-loss` and `--rate` |
| An upgrade never used what the new cluster version enables | Those workloads start when the version rises |

## Findings

- **A client hung forever over TLS.** The recorder stopped in a final query while `pg_stat_activity` showed
  its session as idle and both socket queues were empty. In the client, `SSL_pending()` was 15. libpq's
  asynchronous functions provide only 8 KiB of buffer for a read, and the rest of a 16 KiB record stays
  inside OpenSSL, where `poll` does not see it. PostgreSQL writes at most 8 KiB at a time. A sweep over
  500 to 2,400 narrow rows in steps of 25 did not reproduce it;
  `SELECT repeat('x', 6000) FROM generate_series(1, 5)` on a new connection did, on release 0.1.0 too.
- **8 of 40,000 new simulator seeds** ended an advisory lock of a node that had stayed synced. After the
  fix that keeps a past lag from ending a lock ([locks.md](locks.md)), 40,000 further seeds passed.
- With locks and `ttl` changes deliberately used while both releases ran, `LOCK TABLE` and `NOWAIT` did not
  exclude, and a `ttl` change through an old node left one row visible 2.2 s too long. That is release
  0.1.0's behaviour, which lasts until the version rises. The nodes' data stayed equal.
- **An upgrade run timed out** (`--heavy --upgrade-from`, seed 609886). The last node on release 0.1.0 needed
  a snapshot, and every donor had table files. It downloaded one, rejected it, and kept retrying. The
  manual says to upgrade that node. The recorder does not, so this remains a failing run.

## The features of cluster version 4

The run covered routines and the feed, but no partition, exclusion constraint, notification, audit event, subscription or backup.
An upgrade run used none of the new features. With those added, the first runs found three defects that each feature's own tests had missed:

| Run | Defect | Frequency |
|---|---|---|
| `--standby` | A subscription aborted its node at the first insert into a table with any row trigger, and then the node that took over | Always |
| `--feed --backup` | Two overlapping periods passed an exclusion constraint. The `READ COMMITTED` writer had lost its lock with the sequencer, and the locked key, which is only ever removed, looked unchanged. A bulk insert needed no fault | 2 in 2,337 bookings |
| `--feed --backup` | A query that waited for the return of a lost row lock read the snapshot from before that wait, and its block committed | Once in six runs |

The last one did not recur in 68 scripted orders, because their other holder had always committed before the query began. Nor
did it in 86 moves of the sequencer. Forty pauses of the sequencer gave it once in 3,416 commits, and that record's
timestamps showed the missing order.

Generators that combine two features found more than further faults did. The random queries, on partitioned tables, crashed a
scan worker in a third of their seeds, and missed rows with a NULL in a later range key. Random pairs of overlapping schema changes,
compared with their serial run, committed references to dropped objects. PostgreSQL 15 is an oracle for partitions
only with `enable_partition_pruning = off`: it loses rows of a default subpartition under a range of two columns.

One run reported a procedure that got 57P03 with both of its parts committed. Its last `COMMIT` had begun a third, empty
transaction, which the node refused, so the server was right. That transaction now writes a row too. A failed call
must still lack its last row, and a successful one must have all.

One upgrade run reported 1,015 violations that were the recorder's own: its second load repeated the first one's random keys.

## Acknowledgements beside a frozen disk

A history checker counted a node with a frozen disk as having no quorum, and reported the writes that it
acknowledged for another 0.6 s. Such a node is still a member, and P1 needs any three disks, so that check was
wrong. An allowance of 0.9 s would also accept a commit that only two disks hold. `test_frozen_disks.py` has no
allowance: with three disks frozen no node may acknowledge, and after a power loss with two frozen, those two and
any third must hold every commit.

## What did not work

A feed consumer in a thread of the recorder stopped advancing. In a process of its own, where its messages do not
wait for the interpreter lock, it kept up.

One run reported 371 acknowledgements while a majority was paused. The paused nodes had logged a reload 0.7 s into
the pause, and served clients from then on: the kernel sends SIGHUP and SIGCONT to an orphaned process group with
stopped members. Start a background run with `setsid`.

The first power-loss run managed 4 faults in 236 s. Tearing a volume's pages takes thousands of system
calls, and each waited for the interpreter lock behind 100 client threads. In a separate process, a run
managed 14 faults and 79 power losses in 174 s.

## Long runs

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
