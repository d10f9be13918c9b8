# A lagging node refused a valid label after its enum was replaced

- **Found by:** Independent testing of prepared statements (a model).
- **Symptom:** After a migration replaced an enum, or changed its column to `text`, an unnamed `INSERT`
  with a newly valid label got 22P02 on a lagging node.
- **Cause:** The fix for [a new label](new-enum-label-on-lagging-node.md) decoded the parameter again on
  a current snapshot, but with the type from the old one.
- **Fix:** That retry also plans an unnamed statement again, unless the client has seen its types.
- **Cost:** None.
- **Test:** `test_parameter_accepts_label_after_enum_migration`.
