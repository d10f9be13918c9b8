# A binary COPY from an outdated, executed description stored wrong values

- **Found by** a review of the check before a binary `COPY` (a model).
- **Symptom.** A block read, another session swapped a `bigint` column for a `float8`, and the block then ran the query from which asyncpg encodes a `COPY`. The next `copy_records_to_table` stored 7.41e-321 for 1500. PostgreSQL stores 1500.
- **Cause.** The check ignored every description that the client had executed, but an execution on the old snapshot gives no error.
- **Fix.** The first Describe in a block that has only read compares the binary formats with the current catalog. A description that is already outdated then, or has no quorum to confirm it, counts even after an execution. So does an unnamed one whose Bind follows a schema change that its block's snapshot lacks.
- **Rejected.** Counting every executed query: any cached `SELECT * FROM t` would refuse valid data after a change.
- **Left.** A description that was current, executed, and only then outdated is not checked, as in PostgreSQL. Neither is an unnamed query that a lagging node executed: that would take a round trip in each such read.
- **Cost.** That Describe takes one round trip, and waits during a failover.
- **Tests.** `test_binary_copy_from_executed_description_stores_no_wrong_value`, and `test_query_executed_before_change_does_not_prevent_binary_copy` as its control. `test_executed_table_description_counts_if_already_outdated` has the unnamed one.
