# Parse before a block's first query uses an old schema

- **Found by:** Independent testing of transaction blocks (a model). Every release has the bug.
- **Symptom:** After `LOCK TABLE` or `SET CONSTRAINTS` and another session's schema change, a first query in
  the extended protocol misses an acknowledged row, or gets 42P01, 42703 or 40001. With either protocol, so
  does a query after a `GRANT` on the locked table, and `SET LOCAL quorate.read_consistency` after those
  statements gives 25001.
- **Cause:** `run_with_catalog` plans on the open attempt without
  [advancing it](first-query-used-earlier-snapshot.md). The plan fails, or certifies the old descriptor, so
  the advance at Execute conflicts, and a block with a lock keeps its snapshot.
- **Status:** Open; no fix was attempted.
- **Test:** `test_parsed_first_query_follows_schema_change`, an expected failure.
