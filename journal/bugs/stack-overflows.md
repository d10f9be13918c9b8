# Any role could overflow a node's stack

- **Found by** independent testing of guards and of SQL (a model).
- **Symptom.** The node died on a record nested 40,000 levels deep, on set operations chained across a column label `case`, and on `WITH` queries that each read the previous one in a deep expression.
- **Cause.** Values had no depth limit. The parser's depth estimate took the label for a `CASE` and lost the chain inside it. The depth of a scan of a `WITH` query left out that query's output expressions.
- **Fix.** Each structure is bounded where it is built, so that every recursion over it is, destructors included: records and arrays at 1,000 levels, and plans at the documented 4,000. The estimate adds set operations and joins to the enclosing brackets. `join` as the name of a function or type also reset the estimate, and no longer does.
- **Cost.** Deeper values and plans that happened to fit the stack now fail with 54001.
- **Test.** `tests/cluster/resources/test_stack_depth.py`.
