# Parse before a block's first query used an old schema

- **Found by:** Independent testing of transaction blocks (a model). Every release has the bug.
- **Symptom:** After `LOCK TABLE` or `SET CONSTRAINTS` and another session's schema change, a first query in
  the extended protocol misses an acknowledged row, or gets 42P01, 42703 or 40001. With either protocol, so
  does a query after a `GRANT` on the locked table, and `SET LOCAL quorate.read_consistency` after those
  statements gives 25001.
- **Cause:** `run_with_catalog` planned on the open attempt without
  [advancing it](first-query-used-earlier-snapshot.md). The plan failed, or certified the old descriptor, so
  the advance at Execute conflicted, and a block with a lock kept its snapshot.
- **Fix:** Until the first query, Parse plans on a temporary snapshot, as it does after `BEGIN`. That query may
  still become linearizable, by a setting or after a schema error, which advances the attempt.
- **Rejected:** Advancing the attempt at Parse. A later change of the parsed table would abort the block.
- **Test:** `test_parsed_first_query_follows_schema_change` and the later tests of its file.
