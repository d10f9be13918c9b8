# Rare statements that differed from PostgreSQL

**Found by** comparisons with PostgreSQL in the [unreleased work](../unreleased-work.md), mostly by reading every difference in its regression suite.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A bare `tableoid` beside a second `FROM` item got 42703, or in a subquery named the outer query's table | Only a scope with one entry was searched | All entries are, and two matches give 42702 | `scripts/system_column_names.sql` |
| `DROP PROCEDURE p(IN int, IN int)` was ambiguous with `p(OUT int, int)`, so a dump's `ALTER PROCEDURE` failed | The list was also compared with all parameters | Only a list without modes is | `scripts/procedures.sql` |
| `current_schema()` skipped a leading `pg_temp` that did not exist yet, although new objects go there | It listed existing schemas | It returns `pg_temp`, since the schema has no number yet | `scripts/temporary_objects.sql` |
| `OPEN` assigned a name to a `CONSTANT` cursor | No check | 22005 | `scripts/plpgsql.sql` |
| The condition of a `BEFORE` trigger could read `NEW.tableoid` | No check | 0A000 for new triggers | `scripts/triggers.sql` |
| `CREATE ROLE ... SYSID` failed, or was silently ignored | Its number was read as a Boolean | A notice | `test_sysid_gives_only_a_notice` |

**Cost.** The dump of an existing trigger that reads `NEW.tableoid` does not restore; remove that term from its condition.
