# A second Bind returned results in another format than described

- **Found by:** Independent testing of descriptions (a model). No release has the bug.
- **Symptom:** After a Describe, a type change, a Parse and two Binds, the second portal returned `float8` bytes for a `bigint`.
- **Cause:** [The check](described-portal-was-refused.md) ran only in the Bind that inferred the statement's types.
- **Fix:** It runs in every Bind of the unnamed statement.
- **Cost:** Until that transaction ends, each such portal needs its own Describe, or gets 0A000.
- **Test:** `test_outdated_result_format_is_refused`.
- **Superseded:** [One catalog per transaction](../statement-descriptions.md) has replaced this fix and its tests.
