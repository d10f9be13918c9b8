# Widening a column left rows that violate its `CHECK`

- **Found by** independent testing of clients (a model).
- **Symptom.** After `ALTER x TYPE bigint`, `CHECK (x << 31 < 0)` was false for stored rows, and the table's dump restored empty. PostgreSQL gives 23514.
- **Cause.** Only a rewrite tested the checks, although they are resolved again for the new type.
- **Fix.** A change without a rewrite validates each check of the column that now calls another overload, a polymorphic function or a user's function. Comparisons and basic arithmetic have one result at every width, so ordinary checks still need no scan.
- **Cost.** Such a change scans the table, and locks it against writers meanwhile.
- **Test.** `test_widening_validates_check_that_changes_its_meaning`.
