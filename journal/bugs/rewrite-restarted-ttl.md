# A rewrite inside a transaction restarted every row's ttl

- **Found by** independent testing of the promises (a model).
- **Symptom:** with a `ttl` of 10 s, rows lived 16.1 s after a type change in a block. The same statement kept the deadlines when it ran online.
- **Cause:** `rewrite_table` inserted each copy as a new row. That also affected new columns that need a rewrite, added and dropped primary keys, and each partition of a partitioned table.
- **Fix:** a copy keeps its deadline, unless the table's expiry options or the values of its `ttl_column` change.
- **What the obvious fix would have broken:** a shorter `ttl` certifies the new deadline of each row that its transaction has written. After a rewrite those are all rows, so one old row would have failed every attempt with 40001. It now certifies only the rows whose lifetime the transaction can have started.
- **Unchanged:** an `UPDATE` that moves a row to another partition restarts its `ttl`, as every update does. So do a dump and its restore.
- **Test:** `tests/cluster/expiry/test_rewritten_deadlines.py`.
