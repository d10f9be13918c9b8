# `pg_restore --jobs` left partitioned and published tables empty

- **Found by** independent testing of dumps (a model).
- **Symptom.** Loads got 40001 at `COMMIT`, and `pg_restore` continued.
- **Cause.** A restore orders a table's indexes after its own rows, but a partitioned table and a publication have none. Their changes ran beside the loads, which read those definitions. They waited for nobody, for three reasons:
  - A change locked only the keys of the tables whose descriptors it wrote, not those of their partitions.
  - `TRUNCATE` of an empty partition or published table was a schema change, and two of those share their lock.
  - A `COPY` outside a block holds no lock. A restore sends that for `--load-via-partition-root`, and for tables of an earlier run.
- **Fix.** A change waits for its table's partitions and ancestors too. `TRUNCATE` of an empty table only locks it, and still appends its record to the change feed. A `COPY` into an empty or partitioned table locks it, and the tables that it references, before it reads its input. Comments on the elements of such tables wait like other changes.
- **Found in the fix:** a `TRUNCATE` that had waited for such a change got 40001 itself, in 8 of 10 restores. It now takes the lock of the `COPY` first, and runs again.
- **Found by 18 restores** of a schema with nested partitions, with 4 to 14 jobs. Neither lost rows:
  - A foreign key of the root got 40001 in 7. It locks each partition, and lost those locks whenever it had waited for another change. Only its statement now runs again.
  - A table was added to a publication before that existed, in 4 of the 6 from Quorate's dump. `pg_depend` lacked those rows.
- **Found by** further independent testing, with 40 partitions and 8 jobs: in 2 of 6 restores, an index of the root lost 32 times to those of its partitions. Its implicit lock on the catalog does not help, because it then waits for tables whose holders need that lock. Such a loss now counts a 32nd. No limit at all would let a statement that conflicts with its own separate commit run for ever.
- **Rejected.** Dependencies in `pg_depend` order only Quorate's own dumps. One lock for all loads would serialize them with every index build. A request that does not wait for its grant leaves a window in which a restore starts its jobs. A lock for every `COPY` adds a round trip to small ones.
- **Cost.** One round trip for such a `COPY`, and schema changes wait for it.
- **Tests.** `test_changes_beside_loads.py`.
