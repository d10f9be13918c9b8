# `RESTART WITH` changed a column's former serial sequence

**Found by.** Independent testing of SQL (a model).

**Symptom.** After a conversion from `serial` to identity, the restart had no effect on new rows.

**Cause.** Every sequence that an identity column owns counted as its identity sequence, and the oldest was taken. `LIKE`, `DROP IDENTITY`, `pg_depend` and a privilege check made the same mistake.

**Fix.** The identity sequence is the one that the column's default names.

**Cost.** None.

**Test.** `test_identity_restart_changes_identity_sequence` and `test_former_serial_sequence_is_no_identity_sequence`.
