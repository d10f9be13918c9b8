# A node without a quorum answered a block's first query

- **Found by:** Independent testing of transaction blocks (a model).
- **Symptom:** After `SET CONSTRAINTS` or `LOCK ... IN ACCESS SHARE MODE`, the first query on a `non_primary`
  node missed a commit that was 10 s old, instead of getting 57P03.
- **Cause:** The [advance to the first query](first-query-used-earlier-snapshot.md) did not check the node's state.
- **Fix:** It is refused whenever a new snapshot would be.
- **Test:** `test_first_query_on_node_without_quorum_is_refused`.
