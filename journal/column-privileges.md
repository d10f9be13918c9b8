# Column privileges

Every reference to a column of a table or view passes `QueryLowering::lower_range_read`, which adds the column to the plan's
`RequiredPrivilege`. A policy's references to its own table, index expressions and defaults do not count. A write through views
maps its assigned columns down one level at a time, because each level has its own role.

| Decision | Why | Rejected |
|---|---|---|
| The grants are a map in `Relation`, by the column's index | `LIKE`, partitions, type changes and `CREATE OR REPLACE VIEW` copy or replace a `Column`, and would copy or lose its grants | A field of `Column` |
| Columns are recorded only if the relation has column grants | Other plans cost the same as before, and a grant replaces the descriptor and so the plan | |
| `can_read_relation` still requires the whole table | Error details, `pg_stats`, row estimates and lock views then hide too much rather than too little | PostgreSQL's filtering by column, at each of those sites |
| A writer's error from a pending rewrite loses its message under the same condition | It quoted the unconvertible value of a column that the writer cannot read | |
| No grants on `ctid` | It contains the primary key | |

Tests: `schema_scripts/column_privileges.sql` compares with PostgreSQL; `security/test_column_privileges.py`.
