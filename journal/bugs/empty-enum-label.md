# `RENAME VALUE ''` added a label

- **Found by** independent testing of schema changes (a model).
- **Symptom:** the rows kept `''`, and `ADD VALUE ... BEFORE ''` appended.
- **Cause:** the parse tree has an empty string for both an absent and an empty label.
- **Fix:** the statement's keywords decide its form.
- **Tests:** `test_rename_value_renames_label`, `SchemaTest.EmptyEnumLabelCanBeANeighbor`.
