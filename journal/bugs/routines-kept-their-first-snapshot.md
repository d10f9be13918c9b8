# At READ COMMITTED, a routine never saw a later commit

- **Found by:** Independent testing of isolation and of field cases (models).
- **Symptom:** A loop that polled a table never ended. No handler caught a write's 55P03, and `SET lock_timeout` did not bound its wait.
  A fetch with a writing function, a statement with 64 KiB of notices, and one that locked another row in each run got 40001.
- **Cause:** Only the outermost statement took snapshots, locked writes and ran again.
- **Fix:** `refresh_within_statement` locks and validates what the statement has done so far, and moves the transaction while every view keeps its snapshot.
  `RoutineSnapshots` calls it before each statement of a routine that can observe the difference, and by time in any other.
  In the first case, `NestedWriteRunner` also locks and retries each writing plan by itself. What keeps the earlier invariants:
  - A view that lacks a lock holder's commit, or one from before the statement, records its further reads apart. The end of the statement compares them between its snapshot and the first one that has those commits.
  - A block with handlers that follows unlocked writes pins the snapshot, and so does a change of a schema object, sequence or deadline that the statement has used.
  - A plan that writes pins the snapshot, because its keys are validated from the snapshot that it reads.
  - An implicit transaction that has already written without locks runs its statement again with them.
- **Failed attempt:** Every write of a routine that names `pg_sleep` locked by itself. 20,000 inserts then took 38 s instead of 0.1 s, on three local nodes of a busy host. Now the first 32 after each sleep do.
- **Failed attempt:** The first version refreshed in those two states too. Independent testing (a model) lost data in four ways: a handler caught the lock timeout of an earlier write,
  a rollback released such a write's lock, running plans met another session's `DROP COLUMN`, and a migration forgot the table that it had read.
  Two rounds of patches were replaced by the pins. `FETCH INTO` also converts a row with the catalog of the cursor's plan.
- **Rejected, without code:**
  - A request for every nested write: a loop of 100,000 inserts would take 100,000 round trips.
  - Only refreshes by time: a batch job on a busy table would start again from its beginning at each conflict, and a first validation after a sleep would repeat the sleep.
  - Spilling notices to a file: a loop that never ends would fill the disk.
- **Still open:** A trigger, or a function that a write calls, keeps that write's snapshot: the write validates its keys from that snapshot, and reads constraints in the transaction's.
  If it loops without writing while its rows change, the statement runs again, after a time that doubles. That ends a polling loop, unless it waits for a value to differ from its first read.
  Its statement also gets 40001 if it waits after 4 MiB of notices. The two pins above have the same effect. The expected failures are in `test_trigger_snapshots.py` and `test_routine_snapshots.py`.
- **Why a trigger's queries get no snapshot of their own:** A view can already have its own snapshot, so that was designed, but not built. Each variant gives a wrong result where there is now an old one:
  - The trigger's writes and the statement's foreign keys must stay on the statement's snapshot. A trigger that has just seen a new row would fail to update it, or get 23503 for referencing it.
    Validating those reads in every run instead would make a statement on a busy table run 64 times.
  - Reads under a lock, and all reads of an implicit transaction, are validated by comparing two snapshots. A row that a later view has seen, and that is deleted again before the validation, is in neither.
  - Plans use the statement's catalog, and a later snapshot may have rewritten their tables.

- **Failed attempt:** The transaction moved within a writing plan too, while the plan's view kept its snapshot. Each refresh first locked the writes so far and the row of a running `BEFORE` trigger.
  Each later write compared its key between the view's snapshot and the transaction's, and a difference made the statement run again under its locks.
  That passed three expected failures of `test_trigger_snapshots.py`, and those of `test_trigger_lock_handlers.py` for `AFTER` triggers. It broke the first three cases below.
  A second version kept the snapshot for plans with `ON CONFLICT` or a locking clause, and broke the last two. `pause(k)` takes a snapshot, waits while another session commits, and takes another.

  | Statement | The other session | Result |
  |---|---|---|
  | `INSERT INTO t VALUES (3, pause(1)) ON CONFLICT (id) DO UPDATE SET n = t.n + 1 + pause(2)` | Inserts `(3, 100)`, then deletes it | The deleted row returns as `(3, 101)`. Neither compared snapshot has it |
  | `INSERT INTO log SELECT n FROM t WHERE pause(1) = 0 FOR UPDATE` | Updates `n` | The old values are returned as locked, because row locks compare the transaction's snapshot |
  | The same with `SKIP LOCKED` | Deletes the rows | The deleted rows are returned as locked |
  | `DELETE FROM parents WHERE id = 1 + pause(1)`, with `ON DELETE SET NULL` and a child's trigger that calls `pause(2)` | Inserts a second child, then deletes it | The deleted child returns. The action had collected it in the second of three snapshots |
  | `UPDATE t SET n = pause(1)`, with a trigger that logs `OLD.n` and skips the row | Updates the second row | The old value is logged. No write compares that key |

  A per-row trigger with a handler for `deadlock_detected` also paid a round trip for each row: 2,000 inserts took 3.5 s instead of 0.03 s, on three local nodes of a busy host.
  Both versions were discarded. A fix needs every row that an operator or a referential action holds to carry its snapshot until its write or lock. Comparing all the plan's reads at each refresh would be sound, but runs a statement on a busy table 64 times.
- **Checked:** `validate_statements` took a group of writes for undone if its last write was. Only the pin of a block with handlers kept a rollback from ending within a group, so no statement was found that committed a stale read.
  It now examines every write, which `UnlockedKeyIsValidatedUnlessItsWholeStatementIsUndone` tests.
- **Cost:** Such a routine pays a round trip for each writing statement, and one barrier. Its reads of earlier snapshots count if the block later changes the schema or loses a lock.
- **Tests:** `test_routine_snapshots.py` and `test_routines_beside_writers.py` in `tests/cluster/locks`.
