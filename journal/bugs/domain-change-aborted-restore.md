# `pg_restore --jobs` left a table of a domain empty

- **Found by** independent testing of dumps (a model).
- **Symptom.** PostgreSQL's dump adds a domain's `NOT VALID` constraint after the data, but a parallel restore runs that statement beside the loads. Each load of a table with that domain got 40001 at `COMMIT`.
- **Cause.** A load certifies the domain's descriptor. A schema change waited only for the writers of tables whose own descriptors it changed.
- **Fix.** A change of a domain waits for the holders of every table whose columns or definitions use it. A restoring worker holds its table through `TRUNCATE`. A comment on a domain's constraint waits too, because the restore sends it next.
- **Found in the fix,** by independent testing (a model): it missed a table that reaches the domain through a function. The search now follows types and routines, quoted bodies by name.
- **Rejected.** Not certifying an added `NOT VALID` constraint: a write on a lagging node would evade it after the change had returned. Writing the tables' descriptors to get the wait: that aborts a load which starts during the wait.
- **Cost.** Those statements wait for open `READ COMMITTED` writers of such tables, which they used to abort.
- **Tests.** `test_change_of_domain_waits_for_restoring_load`, `test_parallel_restore_of_postgres_dump_loads_tables_of_domain`.
