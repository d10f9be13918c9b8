# Differences in PostgreSQL's regression suite

The 40,994 statements of PostgreSQL 15's suite ran on both servers in lockstep: what one server refused was undone in
the other. 32,902 matched, against 29,406 before the system catalogs, the further types and routines. Most others use
a feature that gives 0A000. This entry explains the 635 different values, the 11 different orders and the 61 statements that only
PostgreSQL refused.

## Different values

| Files | Cause |
|---|---|
| `stats_ext` (334), `join_hash`, `memoize`, `merge`, `incremental_sort`, `explain`, `subselect` | A function returns the text or the estimates of `EXPLAIN` |
| `stats` (45), `plancache`, `rowsecurity` | OIDs differ, and the counters of `pg_stat_*` and of generic plans are NULL, as are the value lists of `pg_stats` |
| `window` (32), `tsrf`, `tuplesort`, `inet`, `groupingsets`, `create_index` | The order of ties, or of a query without `ORDER BY` |
| `opr_sanity` (27), `type_sanity`, `misc_sanity`, `sanity_check`, `sysviews`, `rules`, `btree_index`, `init_privs`, `tidscan`, `misc_functions`, `polymorphism`, `collate.icu.utf8` | They inspect PostgreSQL's implementation: support functions, foreign key triggers, system views' text, WAL, histograms, ICU |
| `alter_table`, `reloptions`, `create_index`, `cluster`, `tablespace`, `strings`, `mvcc`, `insert`, `vacuum`, `fast_default`, `enum` | Storage: TOAST, file nodes, sizes, `indisclustered`, ignored options, `enumsortorder`, the names of colliding array types, the dropped column that a rewrite leaves |
| `create_view`, `updatable_views`, `create_function_sql`, `create_procedure`, `collate`, `create_index` | Equivalent text of a definition |
| `advisory_lock` | The harness passes PostgreSQL's OID to both servers |
| `limit`, `portals`, `rowsecurity`, `xmlmap` | An earlier refusal that a rollback cannot undo, such as `FETCH BACKWARD` |
| `transactions`, `cluster` | The harness runs a refused statement in a block of PostgreSQL, which a `COMMIT AND CHAIN` then commits, or which undoes a `CLUSTER` |
| `prepare` | There is no database `postgres` |
| `sequence`, `truncate` | Sequences are allocated in blocks |
| `password` | `pg_authid` hides verifiers |
| `jsonb_jsonpath` | The `id` of `keyvalue()` is an offset in the storage format |
| `guc` | `vacuum_cost_delay` is rounded to milliseconds |

Differences of routines:

- An uncorrelated function beside a correlated one in `ROWS FROM` runs again for each outer row (`rangefuncs`).
- A `DELETE` succeeds where PostgreSQL gives 27000, because it visits the rows in another order. The different value of
  `triggers` comes after it.

Both [follow PostgreSQL's manual](bugs/differences-that-follow-the-manual.md).

## Accepted only here

- PostgreSQL's own limits: a new enum label before its commit, a complex regular expression, `COPY FREEZE` after a savepoint,
  options of `VACUUM` and of operator classes, reserved setting prefixes.
- Conflicts of implicit collations. Every collation here orders by bytes, so the result is the same under either.
- `LATERAL` references to the target of `UPDATE`, and comparisons of records whose fields are different kinds of integers or strings.
- Some invalid definitions of polymorphic and PL/pgSQL functions, and results whose field types need a cast.
- `DROP USER` of a role that has only default privileges, and `DROP CONSTRAINT` while the referenced table has pending events.

## Limits that PostgreSQL shares

These were listed as defects. PostgreSQL 15 has them too, so they are in the manual.

- It prints a view as `VALUES ()` for a table without columns, and as `'-2562047788:00:54.775808'::interval` for the minimum
  interval. It parses neither.
- One `translate` of a huge value ran for 10.4 s under a `statement_timeout` of 300 ms.
