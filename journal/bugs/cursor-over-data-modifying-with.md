# A cursor over a data-modifying WITH wrote with an outdated plan

- **Found by:** independent testing of write paths (a model).
- **Symptom:** After a schema change between `DECLARE` and `FETCH`, the cursor's writes went to
  discarded storage, bypassed a new index or check, or aborted the node. Without a `FETCH`, they
  never ran.
- **Cause:** `DECLARE` accepted a writing plan, and the first `FETCH` ran it without revalidation.
- **Fix:** `DECLARE` refuses a data-modifying `WITH` with 0A000, as PostgreSQL does.
- **Cost:** Such a statement must run without a cursor.
- **Tests:** `CursorTest.DataModifyingWithIsRefused`.
