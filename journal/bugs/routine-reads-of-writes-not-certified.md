# What a routine read for a write was not certified

- **Found by:** Independent testing of routines, certification and isolation (models).
- **Test:** `tests/cluster/routines/test_certified_routine_reads.py`.

| Symptom | Cause | Fix |
|---|---|---|
| On a lagging node, a writing function answered "not found" when called through a view, a `STABLE` function, a default or a field, or if it only called `setval` | The classification followed only the names of volatile calls | It follows every routine and view, and their stored references |
| A trigger's `RAISE` with class 53 or 40 came from a lagging snapshot | Those classes were exempt from confirmation | A raised error never is |
| Arguments of `EXECUTE`, and triggers fired by `SET CONSTRAINTS`, read without certification | Their frames were no writes | They are |
| A writing function in an argument of a prepared query, or in a `STABLE` function's dynamic SQL, answered from a lagging snapshot | Neither text was classified | Both are, when they run |
| A retried `DELETE` did not certify its trigger's search | The exemption of a retried search reached nested statements | It ends at a routine |

- **Rejected, without code:** Counting every volatile function as a write adds a round trip to plain reads, and refuses them without a quorum.
- **Cost:** Such indirect calls now need the primary component, as direct ones do.
