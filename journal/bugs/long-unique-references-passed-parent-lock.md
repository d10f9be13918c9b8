# Children committed under FOR UPDATE if their load also referenced long unique keys

- **Found by:** Independent testing of foreign keys and locks (a model).
- **Symptom:** A load of 6,000 rows committed children of a parent that another session held `FOR UPDATE`,
  if a second foreign key referenced keys of 200 bytes in a `UNIQUE` column.
- **Cause:** The [fix for bulk loads](bulk-children-passed-parent-lock.md) counted only the parents' primary
  keys. The read-set holds the entries of the unique index, so it merged all references into ranges while
  the count was still below 256 KiB.
- **Fix:** Each distinct index entry counts too, also if its row is referenced through another key.
- **Cost:** A load that references a `UNIQUE` column reaches the limit of 256 KiB sooner.
- **Test:** `test_for_update_excludes_children_that_also_reference_long_unique_keys`.
