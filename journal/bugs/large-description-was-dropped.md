# An unnamed description was dropped, and wrong values were stored

- **Found by:** Independent testing of binary parameters (a model); the limit of four by reading the code.
- **Symptom:** A multi-row `INSERT` of asyncpg with `statement_cache_size=0` stored 7.41e-321 for 1500, if a
  type change committed during the driver's type lookup. So did a small one, if its block described
  four other statements before the Bind.
- **Cause:** To [bound their memory](idle-descriptions-exceeded-memory-budget.md), a session dropped large
  descriptions at a Sync, and kept only four. Bind takes a missing description for unchanged types.
- **Fix:** A description holds a digest in place of its text. Its types count as a prepared statement's do, so
  a full pool refuses a large Parse and drops nothing. Beyond four, a transaction drops only the
  descriptions that it has bound and whose catalog is still its own.
- **First attempt:** Large descriptions were charged to the pool for plans, and dropped if that was full, which
  is a busy node's normal state.
- **Rejected:** A digest of the types too. It cannot restore them, so a valid block would get an error.
- **Left:** A transaction drops the oldest of more than 256 descriptions that are unbound or from another catalog.
  It also drops a bound one after four others, so a Bind without a new Describe, after its own type change, is read as
  the new type, as in PostgreSQL. Independent testing (a model) showed it: `test_block_keeps_bound_description`, an expected failure.
- **Cost:** 8 bytes per described parameter in the pool for prepared statements.
- **Tests:** `test_large_description_outlasts_type_lookup`, `test_large_insert_beside_prepared_statements` and
  `test_block_keeps_types_beside_other_descriptions`.
- **Superseded:** [One catalog per transaction](../statement-descriptions.md) has replaced this fix and its tests.
