# `NULLIF` of a whole row stored a pointer

**Found by.** Independent testing of plain SQL (a model).

**Symptom.** `INSERT ... SELECT nullif(p, NULL) FROM parcels p` committed, and every node that read the value crashed. With a second row, it gave a false 42804.

**Cause.** A whole row is lowered as `record`, and needs a conversion to its table's type. The helper that widens a compared date replaced the function of every conversion by its own, which took the row for an integer.

**Fix.** Only a `date` or `timestamp` is widened. Anything else gets its ordinary conversion.

**Left.** A value that release 0.4.0 stored in this way has lost its fields, and must be overwritten.

**Test.** `tests/cluster/routines/scripts/null_rows.sql`.
