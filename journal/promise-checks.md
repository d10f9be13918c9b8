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
  manual says to upgrade that node, which the recorder now does.

## What did not work

The first power-loss run managed 4 faults in 236 s. Tearing a volume's pages takes thousands of system
calls, and each waited for the interpreter lock behind 100 client threads. In a separate process, a run
managed 14 faults and 79 power losses in 174 s.

## Recorded runs with the table files

In these runs, on a shared machine, no check reported a violation. The upgrades started from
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

Five later runs, with 62 faults and 139,000 transactions, also had no violation. One further upgrade run, seed
609886 with `--heavy`, timed out because its last old node needed a snapshot.

In the table's runs, nodes lost power 130 times. Kills and pauses hit a relay 4 times, a snapshot 14 times, a joiner that
was deleting its data once, and a commit from temporary files 3 times.

## The review for release 0.2.0

A second reviewer, who wrote none of the product, compared the requirements and the manual with the run.

| Gap | Addition |
|---|---|
| The sequencer now replays only some statements, but every replayed transaction had one hot row | `selective_replay.py` stores the version of each row that a statement uses, and searches the dependencies for a cycle |
| No `COPY` | Loads of four sizes: small, admitted as bulk, distributed before the commit, and staged |
| Only a joiner's disk was ever full | Full minorities and majorities, and stalled disks, with `--power-loss` |
| Row locks now survive a handover, and no deadlock was formed | `hand_over_locks`, and pairs of blocks that wait for each other |
| All weights were 1 | `change_weight` pauses two nodes that hold half of the weight |

### Faults in the checks

None of these was the product's.

- **The `FOR UPDATE` mutex had never been checked.** Its statement returns the key 0, and the client compared
  the result with `[(False,)]`, which Python considers equal. Every holder left as if a `try` lock had failed.
  It showed only because two such "writes" succeeded without a quorum (`--heavy`, seed 768880). A check now
  rejects a blocking lock that was neither acquired nor refused.
- **`--rate` could not pass together with `replace_node`** (seeds 866304 and 561403). The benchmark's data check
  connects to its initial addresses. The new node now takes the removed one's `sql_address`.
- **Write skew during an upgrade** (seed 742155). 24 transactions lay on cycles. The last one ended just before
  the last old node stopped, and the cycles that were traced had a block below `SERIALIZABLE` on an old node.
  Release 0.1.0 documents that it does not certify a write's other reads there. The workload now uses those
  levels only after the upgrade, and the guarantees say so.
- **A full majority never refused** (seed 811267). The disks were filled once, to 68 MiB below the threshold, just
  after a transfer. That run did not record the free space, but sampling in another showed nodes that freed
  146 and 176 MiB within a second. The fault now takes that space too.
- **A node on release 0.1.0 never gives 53100** (seed 191140). That fault now waits for the end of the upgrade,
  and the guarantees say so.

### Does the new check find a real fault?

Two of the simulator's planted bugs were compiled into the server, and the workload ran alone for 25 s.

| Keys that an indirect statement reaches | `conditional_group_is_not_certified` | `replay_may_miss_a_retained_write` |
|---|---|---|
| It writes one of 8 shared keys | 49 violations | 0 |
| It also reads one of them | not run | 0 |
| It writes or reads one of the transaction's 3 cold keys | 143 | 12 |

The first two designs missed the second bug, probably because shared keys become hot: their statements are then
always replayed, so a replay never meets a retained write.

### The merged fault suites

Every change of the fault tests and of the simulator's checks since 5d5bebd was compared with what it replaced.

| Difference | Effect |
|---|---|
| A read must follow the latest process start before it, not the one before its connection | Equal or stricter |
| All clients must stop within 60 s, not each within 60 s | Stricter |
| 57014, 23503, 23505 and 23514 count as aborted in list-append | Stricter: the rows must now be absent too, and the SQLSTATE is still reported as unexpected. A test now pins that |
| A failed `ROLLBACK` is ignored only for `OperationalError` | Equal in list-append, and stricter in the promise run |
| The emulator's tests poll every 50 ms, not 10 | Equal: the conditions and the timeout are the same |
| A kill requires that the node still runs, and a pause waits until it has stopped | Stricter |
| The simulator's old peers have message version 2, not 1 | Release 0.1.0 has version 2 |
| Row locks survive a change of sequencer, so the test that expected 40001 there changed | **Weaker:** no SQL test had that error any more. `test_commit_after_its_row_lock_has_ended_gets_40001` restores it |

### Runs on the final code

Each run had an 8-core machine to itself, a fresh seed and the `test` build. Faults lasted ten minutes, and seven on
bbe3c37. `evening-sort` ran a minute longer, and passed its data check every time. Its rate is the committed one,
outages included. The transaction counts leave it out. 2386d96 differs from e4c412c by one revert in the joiner's
choice of a donor. bbe3c37 fixes the violations below, an election and a truncation of the log.

| Commit | Seed | Options | Faults (kinds) | Transactions | Acknowledged writes | Unknown outcomes | `evening-sort` writes a second | Violations |
|---|---|---|---|---|---|---|---|---|
| e4c412c | 709277 | `--rate 10000` | 46 (22) | 111,228 | 47,638 | 1,547 | 9,254 | 0 |
| e4c412c | 768403 | `--heavy` | 30 (28) | 147,028 | 77,488 | 1,159 | | 0 |
| e4c412c | 618530 | `--power-loss --rate 10000` | 40 (9) | 105,337 | 41,658 | 1,566 | 8,857 | 0 |
| e4c412c | 937416 | `--upgrade-from --rate 10000` | 61 (23) | 119,810 | 48,569 | 1,910 | 9,784 | 0 |
| 2386d96 | 502236 | `--rate 10000` | 40 (22) | 94,938 | 40,998 | 1,318 | 9,217 | **1** |
| 2386d96 | 939196 | `--heavy` | 38 (28) | 140,246 | 72,216 | 1,400 | | 0 |
| 2386d96 | 961638 | `--power-loss --rate 10000` | 42 (9) | 107,492 | 43,233 | 1,480 | 8,852 | 0 |
| 2386d96 | 114811 | `--upgrade-from --rate 11000` | 54 (23) | 130,340 | 56,857 | 1,540 | 10,747 | **2** |
| bbe3c37 | 152487 | `--rate 10000` | 26 (22) | 68,222 | 27,666 | 951 | 9,100 | 0 |
| bbe3c37 | 959201 | `--heavy` | 25 (25) | 104,655 | 52,962 | 1,113 | | 0 |
| bbe3c37 | 598936 | `--power-loss --rate 10000` | 28 (9) | 77,330 | 31,909 | 1,045 | 8,880 | 0 |
| bbe3c37 | 160189 | `--upgrade-from --rate 11000` | 43 (23) | 88,492 | 37,019 | 1,297 | 10,810 | 0 |

Nodes lost power 152, 149 and 98 times in the runs with `--power-loss`. The last `--heavy` run ended before three
of its 28 kinds of fault, and interrupted no relay. The violations were the product's:

- **A first `ttl` expired concurrent insertions early** (seed 114811: two rows, by 21 and 39 ms). The `ALTER TABLE`
  computed one deadline for all rows at its statement, and applied it at its commit, also to rows that others
  had inserted in between. The error grew with the block. After `BEGIN; ALTER TABLE t SET (ttl = '3 s')`, a wait
  of 3.5 s, an insertion by another session and `COMMIT`, that row was gone at an age of 0.32 s.
  The statement now [locks the table](row-expiry.md#writes-during-a-first-ttl). The row then survived in that case and in
  four variants: a wait for the lock, one message, an old snapshot and a savepoint.
- **A stale read got 25006** (seed 502236: one block, on a node without a quorum). It should have been served.
  After two conflicts, the next block requests an implicit lock, and the refusal of that request was not caught.
  A script reproduced it on 2386d96, and passes on bbe3c37.

Each of these two appeared in only one of over twenty runs, so one clean run says little about a rare interleaving.
The recorder is one Python process, and sends only 150 to 250 transactions a second.
