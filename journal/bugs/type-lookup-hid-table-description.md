# A type lookup disabled the check before a binary COPY

- **Found by:** Independent testing of prepared statements (a model).
- **Symptom:** With asyncpg 0.31 and `statement_cache_size=0`, `copy_records_to_table` into a table with
  an enum stored 7.41e-321 for 1500 on a lagging node.
- **Cause:** The Bind of any unnamed statement dropped the unnamed table description, and the driver
  looks up the enum between that description and the `COPY`.
- **Fix:** Only a Bind of the same text drops it.
- **Cost:** An unused description can give one later binary `COPY` 40001 after a schema change.
- **Test:** `test_table_description_outlasts_type_lookup`.
- **Superseded:** [One catalog per transaction](../statement-descriptions.md) has replaced this fix and its tests.
