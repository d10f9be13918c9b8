# During an upgrade from 0.1.0, a schema change aborts writes of other tables

**Found by.** The long run with `--upgrade-from`, seed 635773.

**Symptom.** Both of two conflicting blocks got 40001, 16 times, all at cluster version 1.

**Cause.** [The fix of shadowed tables](shadowed-table-during-upgrade.md) certifies the catalog's header there, which every schema change writes.

**Fix.** None yet. Undoing that fix would store rows in the wrong table again. The check is unchanged, so that run can fail.

**Test.** `test_block_commits_beside_schema_change_of_another_table`, an expected failure.
