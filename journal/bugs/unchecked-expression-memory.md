# One `ADD CHECK` exhausted the memory of every node

- **Found by** independent testing of guards (a model).
- **Symptom:** validating a check with large intermediate values passed the memory budget. Each node that took the change over did the same, also after a restart. `COPY` and `ANALYZE` were unchecked too.
- **Cause:** only the executor opened an `EvaluationScope`, background work had no memory account, and takeovers had no limit.
- **Fix:** `StandaloneExpression` opens the scope itself, as do utility statements and online steps. Every `StandaloneContext` has a `RequestMemory`, on the thread's counter outside a fiber, and checks for interrupts with it. A change that has made no progress in two takeovers is removed.
- **Cost:** two thread-local writes per evaluation of a stored expression; not measured.
- **Tests:** `tests/cluster/resources/test_expression_memory.py`, `test_change_is_removed_after_takeovers_without_progress`.
