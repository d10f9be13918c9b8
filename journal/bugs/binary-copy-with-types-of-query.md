# Binary data was encoded from types that no check knew

**Found by.** Independent testing of clients (models).

**Symptom.** `bigint` 1500 was stored as `float8` 7.41e-321. The client had taken the column types from an executed query, of its `READ COMMITTED` block or on a lagging node, or had relied on `LOCK TABLE ... IN ACCESS SHARE MODE`. A binary parameter was misread too if its statement was invalid in the catalog of the block's first description.

**Cause.** Only the Describe of a statement was recorded, and only one catalog for each transaction.

**Fix.** A session keeps the version of each table that it last saw in a row description or locked, and within a transaction the first. A binary `COPY` compares the formats, and gives 40001 once. The session's own schema changes clear the record. A transaction keeps each catalog in which it has described a statement.

**Rejected.** Recording portals in the described catalog: an unnamed statement would then get old types after an acknowledged change. A barrier for each query would cost a round trip.

**Cost.** A hash look-up for each query. A client that knows the new types by other means gets one false 40001, because a session cannot tell whether its earlier query lagged.

**Test.** `tests/cluster/clients/test_encoded_values.py`.
