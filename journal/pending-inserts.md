# Inserts that do not wait for their locks

## The problem

Each insert of a `READ COMMITTED` block waited a round trip for a key that nobody else wanted. Ten inserts took 23, 152 and 239 ms in central, east and west,
against a limit of 12, 12 and 20. An order of `tpcc` made half of its round trips for such inserts, while it held its district.

## Options

| Option | Verdict |
|---|---|
| Generated keys take no lock, and the commit validates them | [Built and reverted](two-runs.md#generated-keys-stay-locked). A collision was possible for the block's whole life, so each snapshot would have had to compare all its keys |
| The same, and validate all keys at each snapshot | Quadratic in the number of inserts, and a client's explicit key still passes the block |
| Request the locks, and do not wait | **Built.** Only the keys of the last round trip are unprotected, and one request covers keys, parents and tables |

## The design

The invariant: a pending insert's new keys are absent from the transaction's snapshot, and its parents are present. `follow_snapshot` checks that before every
change of the snapshot. So no statement can see a rival's index entries beside the block's row, and the error names only a row that is really there.

- **Nothing is exempt.** The decision belongs to one run of one statement, and a rollback removes its request. The earlier set of exempt keys had outlived its reasons.
- **A pending lock is not in `HeldLocks`.** It moves there with the first snapshot that follows its grant, so no other code can rely on it too early.
- **The commit needs no pending grant.** It is certified and held against the table like an optimistic one, with its parents as references. So it does not matter whether it overtakes the request in a failover.
- **A query waits for the parents.** A holder of the parent may have counted its children and closed it, and the block must see that. Keys that nobody can know protect nothing, so they delay no statement.
- **Whether a key is generated is only a prediction.** A wrong one moves an error to a later statement. It keeps a client's key usable as a mutex.

### The table's lock

Without a wait, a schema change would abort every block that starts within a round trip of it. So a node holds a `cached` lock on the table, and releases it when its copy of
the lock table shows a waiter. A pending request passes waiters, and is submitted before that release, so the change finds it as a holder.

| Option | Verdict |
|---|---|
| Request the blocks' own locks only at the recall | The node must track its open blocks, and commits race with that. Each insert sends a request anyway |
| `NOWAIT` ends the cached locks | The blocks in flight would get 40001 from an `ALTER` that follows. It recalls them and asks again instead |
| Keep the lock until it is recalled | Every commit would search a table that is never empty, and an idle node would delay schema changes. It lasts 10 s |

## What went wrong

Independent testing (a model) found three faults in the first build.

- A later insert was granted while an earlier one waited, so blocks that used parents in one order got 40P01, four times in 20 s. Each request now names its predecessor, and
  the sequencer refuses it unless that is granted. The node submits it again after that grant. At first the block did, at its next statement, which left an idle block without its locks.
- The absence of a locked key did not always prove a violation. A referenced unique key can pass to another row, and a deferred check can still find its parent. Both kinds now wait.
- A parent that was deleted and inserted again failed the certification. A rejected commit now waits for its grants, and is submitted again from a later snapshot.
  For the same reason, a snapshot that precedes the grant gives no error between statements.
- The merge of a block's temporary objects at its commit replaced the snapshot without the comparison, found by reading. That is now part of `replace_snapshot`.

The same testing found an older fault: a change of a child table aborted every open writer of its parent, whose write plan had listed the incoming foreign keys. A statement that cannot remove a key now omits them.
The others could lock the child against schema changes, but a long migration of any child would then stop those writers for its whole duration, instead of aborting the few that are open at its commit. That was not built.

## Measurements

Five nodes on the emulated network, the `test` build, data in memory, and a load average of 40 to 57 on 32 processors. Three runs alternated with PostgreSQL; [the manual](../docs/performance.md#blocks-and-large-values) has them.
Ten inserts take 15, 15 and 23 ms in central, east and west, with or without a parent. The first build took 74, 248 and 403 ms with a parent: the planning of each insert waited for the earlier parents, and then for a barrier.

`tpcc` with three warehouses and 30 clients went from 73 a second, in one run, to 98 and 104, against PostgreSQL's 49. Those runs had 10 s and data on disk. Where its time now goes, in a run of 15 s:

| Statement | Calls | Mean ms | Share of the clients' time |
|---|---|---|---|
| A payment's update of its warehouse | 652 | 423 | 60% |
| An order's update of stock | 6,884 | 9.1 | 14% |
| `COMMIT` | 1,511 | 18.5 | 6% |
| A payment's update of its district | 652 | 40 | 6% |
| An order's lock on its district | 692 | 37 | 6% |
| Inserts of order lines | 6,884 | 0.2 | 0.2% |

The three warehouses are always held, for 69 ms a payment: 40 for the district, 9 for the customer and 18 for the commit. The district waits for an order, which holds it for one
round trip for each of ten updates of stock. Those return a value and must hold their lock, so from east and west they are at their limit.

## Checks

`tests/model/pending_inserts.pml` has 277,054 states, and fails without each of five rules. It does not cover cached locks, on which no commit depends.
`test_pending_inserts.py` runs each race on a node with a round trip of 300 ms. `quorate.force_retry = final_run` selects the general path.
