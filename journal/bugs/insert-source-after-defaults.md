# `INSERT ... SELECT lastval()` stored the new row's own serial

**Found by.** Independent testing of write paths (a model).

**Symptom.** A child row got its own identifier as its parent's.

**Cause.** The select list was evaluated with the column defaults, in the order of the table's columns.

**Fix.** Volatile items and subqueries of the select list are projected first.

**Cost.** None.

**Test.** `test_insert_evaluates_its_source_before_column_defaults`.
