# A row in a variable shifted by one field after a schema change

- **Found by** independent testing of routines and of reported field cases (a model).
- **Symptom:** a routine held rows of a table while a column was dropped, by itself or by another session between two of its transactions. It then read the neighbouring field and stored it. With equal representations, text became an `inet` or a malformed `uuid`, which ended each node that printed it.
- **Cause:** a value has the names and types of its fields, but every consumer read it by position. The only guard accepted any type of the same `ValueKind`.
- **Fix:** a field of a row type carries its relation and column index in memory. `RowConformer` maps by them, and is the only conversion between versions of a type. A variable is conformed at its first use after the catalog changes, and a loop converts its rows under the catalog of its start. Field selection finds its column the same way, and accepts no other type without a cast.
- **Missed at first:** an argument that was evaluated before another argument changed its type. In a transaction that has changed the catalog, arguments now start as outdated.
- **Rejected:** mapping by name is wrong after two names are exchanged. Storing the column index changes the row format, and is unnecessary: a stored type cannot change, so a decoded row is current, and gets its indexes when it is assigned. Conforming all variables at the change would raise errors for variables that are never read again. An error instead of the mapping would fail procedures that run beside a migration.
- **Cost:** assigning an array of rows takes time in proportion to its length. Not measured.
- **Tests:** `type_cases/variables.sql`, `test_procedure_keeps_its_rows_while_another_session_drops_a_column`.
