# Grants before they are stable

## The problem

Each write of a `READ COMMITTED` block waited until its grant was stable. In the sequencer's own site that
took 13 ms, against 0.2 ms in PostgreSQL, so ten updates took 146 ms instead of 15. Other sites were already
within 12% of their limit, which is a round trip to the sequencer for each lock.

## Options

| Option | Verdict |
|---|---|
| Never log grants | Every failover loses every lock, and the nodes lose their copy of the table |
| Answer a blind `UPDATE` before its grant | A concurrent `DELETE` gives 40001, and the statement is no mutex |
| Give rows a home node | Needs a second lock manager; helps only data with one home |
| The sequencer announces a free, unchanged row, and logs the grant as before | **Built** |

[An earlier entry](standard-workloads.md) rejected this because a deposed sequencer could answer. Since a commit
[names its grants](inherited-lock-table.md), such a block cannot commit.

## The design

A logged grant did two jobs: it excluded other holders, and it was a barrier, after which the node validated the statement.
For the second job, the request now carries the statement's snapshot and reads, and the sequencer certifies them.

The invariant: the snapshot of a statement with an early grant has the commit of every earlier conflicting holder, and
every commit that has changed its reads. `EarlyGrantPolicy` checks three things.

1. The conflict index has no write of those reads or keys after the snapshot. A snapshot from an earlier epoch is too old.
2. No conflicting lock has been released since. A holder need not have changed the row.
3. No commit without locks has referenced the row since, if the request is `FOR UPDATE`. Otherwise it would miss a new child.
   The sequencer records references only for ten minutes after such a request, so `evening-sort` pays one store per commit.

Further rules:

- **Negative answers wait for the report.** A client can act on an error or on "no row" without committing.
- **`FOR UPDATE` asks in the middle of its statement.** If the statement reads more afterwards, it waits for the report, which
  arrives when it did before. A new barrier at that point would have cost east and west a second round trip.
- **Deletions are never early.** An insertion waits for the removal of its key only if its own node's copy of the table
  shows that lock, and it would otherwise report a duplicate.
- **`pg_locks` passes through the log,** because a barrier by positions need not cover an unstable grant.
- **A notice follows its batch.** A handover keeps every batch that has been sent, so it loses no early grant. Answering before the flush would
  save the rest of the batch interval, and lose those grants.

A final run asks for early grants too. A loop beyond its first run's keys takes a request for each write: 0.5 ms each on one node, at 1,000 to 12,000 iterations alike,
against 7 µs in a speculative run. Its request needs no reads, because it has had its barrier and rechecks only the locked row. Outside the sequencer's site the round trip stays, since each write holds its lock when it returns.

## Measurements

`compare_blocks.py`: five nodes on the emulated network, the `test` build, a machine with a load average of 55 to 100 on 32 processors.
Median milliseconds of 11 blocks in central / east / west, one run each, alternating with PostgreSQL.

| Updates of cold rows | 1 | 3 | 10 |
|---|---|---|---|
| Before, with the `release` build | 26 / 27 / 43 | 53 / 53 / 85 | 146 / 147 / 236 |
| Early grants | 14.8 / 27.7 / 43.5 | 16.9 / 54.2 / 85.9 | 25.0 / 149 / 234 |
| And a shorter batch interval | 14.9 / 27.8 / 43.3 | 17.1 / 57.1 / 86.2 | 22.8 / 152 / 239 |
| PostgreSQL | 13.5 / 51.0 / 74.8 | 14.0 / 76.1 / 117 | 14.1 / 166 / 262 |

At first each write cost exactly one batch interval, 1 ms. A request from the sequencer's site now shortens that to 0.4 ms.
`FOR UPDATE` and inserts gave the same figures within 2 ms.

## Checks

The simulator's blocks accept early grants, and other clients reference their rows without locks. Planted bugs are found after these numbers of
seeds: no certification, 3; no release history, 3; a notice for a waiting request, 3; references from before their recording, 3; references not recorded, 79.
`tests/model/lock_grants.pml` fails without each of these rules, and without the check of the snapshot's epoch.
