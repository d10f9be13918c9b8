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

## What did not work

The first power-loss run managed 4 faults in 236 s. Tearing a volume's pages takes thousands of system
calls, and each waited for the interpreter lock behind 100 client threads. In a separate process, a run
managed 14 faults and 79 power losses in 174 s.
