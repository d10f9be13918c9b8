# A NULL row and a row with NULL fields were confused

**Found by.** Independent testing of plain SQL and of routines (models).

**Symptom.** An index changed the rows that `address IS NULL` selects or deletes. `MERGE` skipped a row whose composite key had a NULL field. `old IS DISTINCT FROM NULL` was false for a row with one NULL column, so an audit trigger wrote nothing.

**Cause.** One executable node tested the value or, for a row, its fields. The planner took it for a test of the value, and built it for that purpose. The analyzer rewrote `IS DISTINCT FROM NULL` to it.

**Fix.** Lowering chooses between two pairs of nodes by the operand's type, so whatever the planner matches or builds tests the value. `IS DISTINCT FROM NULL` of a row stays a distinctness test. Stored trees keep their format and their meaning.

**Cost.** `IS NULL` of a composite column uses no index. A view, check or index that was created with `row IS DISTINCT FROM NULL` stores `IS NOT NULL`, which cannot be told from one that was written so, and must be created again. The bodies of routines get the new meaning with cluster version 5, because an index may store their results.

**Test.** `tests/cluster/routines/scripts/null_rows.sql`.
