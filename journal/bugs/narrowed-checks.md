# Checks had been narrowed, some after failures

**Found by.** A review of the history and the journal.

**Cause.** Each was narrowed in a commit about something else, often without a reason.

## Restored

| Check | Now |
|---|---|
| The upgrade run used no locks, replayed blocks or `ttl` changes before the version rose | Every upgraded node gets them from its start. While an old node is configured, each must get 0A000, except a plain `FOR UPDATE` and a replay, which must work. Afterwards 0A000 is a violation, and locks must exclude |
| Only manual runs had those workloads under faults | `test_promise_upgrade.py` runs them through an upgrade, a pause and kills |
| The test of long lock keys was cut from 3,000 rows to 1,500 | It has both |
| The check of `ttl` changes allowed a rounding of 2.002% | 2%, as the check of fixed deadlines |
| Fault tests skipped without root | With `CI=true` they fail, in C++ too; `test_ci_skips.py` |
| The self-repair tests had lost their controls | They are back |
| The admission tests took their limit from the code, so any limit passed | One test has the documented limits as literals |

## Kept

| Narrowing | Reason |
|---|---|
| The promise of 2.002% | The deadline encodes its start time in a thousandth of the rounding, which a change of `ttl` needs |
| Nodes of release 0.1.0 get no locks or `ttl` changes in the upgrade run | That release accepts them without effect, and cannot be changed |
| The btrfs test may skip in CI | No package adds a file system to a running kernel |
| The login storm's clients have idle priority | Otherwise the benchmark measures its own load generator's wait. It is no check, but a storm from other machines can be denser |
| The comparison with PostgreSQL accepts 0A000 in 1% of the cases, 42883 for 42725, and another row's error | The first two come from missing features and types, and SQL does not define the order of rows. Its rewritten has-NULL flag may be set in PostgreSQL without a NULL |
| Equivalence stops after a retry with `setval`, `lastval`, `currval`, `PREPARE`, `DEALLOCATE` or `DISCARD` | A rollback does not undo them in PostgreSQL either |
| A resent scan may count twice after an outage beyond the retention | Its first event was removed, so the second commit is correct |
| A rolling restart may fail a request | A request can cross the closing of its idle connection. It must not have committed |
| The recorder rolls back after 57014 | PostgreSQL leaves a failed block too |
| The size estimate's rows stay unflushed | The estimate may count a table twice during a flush |
| The simulator misses one planted bug of voting, and two of merges | The failure detector hides the first, which Spin finds. The table files' model test finds the others |
| Benchmarks use `--skip-check` | They measure speed. The benchmark's tests check the data |

The tests that went with RocksDB and the reservations have successors: `DamageTest` flips a bit in every byte
and damages a merge's input, `DiskReadsTest` shares a buffer between fibers, and `ImplicitLockTest`
replaces the starvation tests. Column families and the info log no longer exist.

## Still missing

- The comparison with PostgreSQL has no generator for `ALTER TYPE` or settings, and the equivalence oracle is Quorate itself.
- The assumptions about the kernel and OpenSSL were only read, not tested.
- Staged commits under faults remain in manual runs and the simulator. No run checks a downgrade.
