# Differences in PostgreSQL's regression suite

<<<<<<< HEAD
The 40,994 statements of PostgreSQL 15's suite ran on both servers in lockstep: what one server refused was undone in
the other. 32,902 matched, against 29,406 before the system catalogs, the further types and routines. Most others use
a feature that gives 0A000. This entry explains the 635 different values, the 11 different orders and the 61 statements that only
PostgreSQL refused.
||||||| d6f20180 (Return the tree to the released 69fd303e)
The 40,994 statements of PostgreSQL 15's suite ran on both servers in lockstep: what one server refused was undone in
the other. 32,860 matched, against 29,406 before the system catalogs, the further types and routines. Most others use
a feature that gives 0A000. This entry explains the 658 different values, the 11 different orders and the 74 statements that only
PostgreSQL refused.
=======
The 42,716 statements of PostgreSQL 15's suite ran on Quorate and on PostgreSQL 15.18. One that crashes 15.18 was left out
(`create_index.sql:933`), and seven others ended its connection. Quorate neither crashed nor hung.
>>>>>>> parent of d6f20180 (Return the tree to the released 69fd303e)

| Mode | Matching statements |
|---|---|
<<<<<<< HEAD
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
||||||| d6f20180 (Return the tree to the released 69fd303e)
| `stats_ext` (334), `join_hash`, `memoize`, `merge`, `incremental_sort`, `explain`, `subselect` | A function returns the text or the estimates of `EXPLAIN` |
| `stats` (45), `plancache` | The counters of `pg_stat_*` and of generic plans are NULL |
| `window` (30), `tsrf`, `tuplesort`, `inet`, `groupingsets` | The order of ties, or of a query without `ORDER BY` |
| `opr_sanity` (28), `type_sanity`, `misc_sanity`, `sanity_check`, `sysviews`, `rules`, `btree_index`, `init_privs`, `tidscan`, `misc_functions`, `polymorphism`, `collate.icu.utf8` | They inspect PostgreSQL's implementation: support functions, foreign key triggers, system views' text, WAL, histograms, ICU |
| `alter_table`, `reloptions`, `create_index`, `cluster`, `tablespace`, `strings`, `mvcc`, `insert`, `vacuum`, `fast_default`, `enum` | Storage: TOAST, file nodes, sizes, `indisclustered`, ignored options, `enumsortorder`, the names of colliding array types |
| `create_view`, `updatable_views`, `create_function_sql`, `create_procedure`, `collate` | Equivalent text of a definition |
| `advisory_lock` | The harness passes PostgreSQL's OID to both servers |
| `limit`, `portals`, `rowsecurity`, `xmlmap`, `transactions`, `temp`, `prepare` | An earlier refusal that a rollback cannot undo, such as `FETCH BACKWARD` |
| `sequence`, `truncate` | Sequences are allocated in blocks |
| `password` | `pg_authid` hides verifiers |
| `jsonb_jsonpath` | The `id` of `keyvalue()` is an offset in the storage format |
| `guc` | `vacuum_cost_delay` is rounded to milliseconds |
=======
| Plain: both servers get everything, so one refusal causes later differences | 32,313 (75.6%) |
| Lockstep: what Quorate refuses is undone in PostgreSQL, and temporary tables become permanent | 37,262 (87.2%) |
>>>>>>> parent of d6f20180 (Return the tree to the released 69fd303e)

Most others use a feature that gives 0A000. Lockstep leaves 745 different values and 15 different orders, all explained below.

<<<<<<< HEAD
- An uncorrelated function beside a correlated one in `ROWS FROM` runs again for each outer row (`rangefuncs`).
- A `DELETE` succeeds where PostgreSQL gives 27000, because it visits the rows in another order. The different value of
  `triggers` comes after it.

Both [follow PostgreSQL's manual](bugs/differences-that-follow-the-manual.md).
||||||| d6f20180 (Return the tree to the released 69fd303e)
- A volatile function in a cursor `WITH HOLD` does not see the block's later writes (`portals`).
- An uncorrelated function beside a correlated one in `ROWS FROM` runs again for each outer row (`rangefuncs`).
- A `DELETE` succeeds where PostgreSQL gives 27000, and a `BEFORE` trigger's condition may read `NEW.tableoid`. The different
  values of `triggers` come after these two.
=======
## What reading all of them found

An earlier pass had read up to five differences of each file, and filed `foreign_key` under catalog rows. It hid wrong data.

- `ON DELETE SET DEFAULT` and `ON UPDATE SET DEFAULT` used the partition's default instead of the partitioned table's.
- A malformed SCRAM verifier was stored as one, and so was the verifier of the empty password.
- A `BEFORE` trigger's condition could read `NEW.tableoid`, and `OPEN` could name a `CONSTANT` cursor.
- `json_populate_record` skipped the constraints of a domain over a row type.
- `plpgsql.variable_conflict` and three other settings were accepted and ignored. They give 0A000.
- `current_schema()` skipped a leading `pg_temp` that did not exist yet, and included index columns had no properties.
- `ATTACH PARTITION` adopted an incomplete index, and a partition could drop its parent's generation expression.

The database that the run leaves was also dumped, restored and dumped again. The two dumps were equal; one `ALTER PROCEDURE` had
been refused as ambiguous, which is fixed. Its rows equal PostgreSQL's, but for random values and `version()`.

## Different values and orders

| Count | Files | Cause |
|---|---|---|
| 388 | `stats_ext` (337), `join_hash`, `memoize`, `partition_prune`, `merge`, `incremental_sort`, `explain`, `subselect`, `gin` | A function returns the text or the estimates of `EXPLAIN`. In `stats_ext`, every actual row count is equal |
| 60 | `window` (32), `tuplesort`, `tsrf`, `merge`, `inet`, `create_index`, `groupingsets`, `cluster`, `triggers` | The order of ties, or of rows without `ORDER BY`. In `triggers`, a `DELETE` meets a parent row first, so its trigger changes no row that is still to be deleted |
| 57 | `opr_sanity` (27), `sysviews`, `type_sanity`, `privileges` and ten others | They inspect PostgreSQL's implementation: support functions, foreign key triggers, the text of system views, WAL, `pg_database_owner`. `pg_timezone_abbrevs` lists only the supported abbreviations |
| 55 | `stats` (44), `plancache`, `create_index`, `vacuum`, `rowsecurity`, `polymorphism` | OIDs, and statistics: absent counters and histograms, estimates, and counters that `TRUNCATE` does not reset |
| 52 | `alter_table` (16), `reloptions` (12), `create_index` and ten others | Storage: TOAST, file nodes, sizes, `indisclustered`, the options of indexes and the order of a table's |
| 33 | `create_view` (16), `create_function_sql`, `updatable_views`, `alter_column_type`, `create_procedure` | Equivalent text of a definition. An SQL-standard body shows the `search_path` that it is pinned to |
| 32 | `rowtypes_alter` | A record outlives a change of its type. It keeps its old field types here; 15.18 reinterprets the bytes, and the suite expects an error |
| 18 | `alter_table`, `rowsecurity`, `indexing`, `foreign_key`, `enum` | Catalog rows: lock modes of renames, names of colliding array types, comments that a rebuilt index keeps here, the dependencies of policies, `relhassubclass` and `connoinherit` of partitions' indexes, a foreign key's row for each referenced partition, `enumsortorder` |
| 16 | `jsonb`, `memoize`, `unicode`, `join`, `text`, `subselect`, `json` | PostgreSQL 15.18 differs from the suite's expected output, which Quorate gives |
| 12 | `limit`, `indexing`, `portals`, `publication`, `xmlmap` | An earlier statement that only one server ran, and that no rollback undoes, such as `FETCH BACKWARD` |
| 12 | `advisory_lock` (10), `transactions`, `password` | The harness: it passes PostgreSQL's OID to both servers, and puts a block around a failing statement. A salt is random |
| 11 | `tidscan`, `tid`, `cluster`, `tidrangescan` | A `ctid` identifies a row, but is no page and offset |
| 5 | `fast_default`, `insert`, `alter_table` | The hidden row identifier of a table without a primary key takes an `attnum`, as a dropped column does |
| 3 | `sequence`, `truncate` | Sequences are allocated in blocks |
| 2 | `guc` | `vacuum_cost_delay`, which has no effect, is rounded to milliseconds |
| 2 | `jsonb_jsonpath` | The `id` of `keyvalue()` is an offset in the storage format |
| 2 | `rangefuncs` | An uncorrelated volatile function beside a correlated one in `ROWS FROM` runs again for each outer row; PostgreSQL's executor happens to keep its result |

With temporary tables, nine more differ: five by errors of 15.18 (`copy2`, `join`), two histograms, the temporary schema's name, and
`pg_class`, which lists a discarded table until the node has dropped it in the background.
>>>>>>> parent of d6f20180 (Return the tree to the released 69fd303e)

## Accepted only here

<<<<<<< HEAD
- PostgreSQL's own limits: a new enum label before its commit, a complex regular expression, `COPY FREEZE` after a savepoint,
  options of `VACUUM` and of operator classes, reserved setting prefixes.
- Conflicts of implicit collations. Every collation here orders by bytes, so the result is the same under either.
- `LATERAL` references to the target of `UPDATE`, and comparisons of records whose fields are different kinds of integers or strings.
- Some invalid definitions of polymorphic and PL/pgSQL functions, and results whose field types need a cast.
- `DROP USER` of a role that has only default privileges, and `DROP CONSTRAINT` while the referenced table has pending events.
||||||| d6f20180 (Return the tree to the released 69fd303e)
- PostgreSQL's own limits: a new enum label before its commit, a complex regular expression, `COPY FREEZE` after a savepoint,
  options of `VACUUM` and of operator classes, reserved setting prefixes.
- Conflicts of implicit collations. Every collation here orders by bytes, so the result is the same under either.
- `LATERAL` references to the target of `UPDATE`, and comparisons of records with different field types.
- Some invalid definitions of polymorphic and PL/pgSQL functions, and results whose field types need a cast.
- `DROP USER` in `object_address`, which was not examined.
=======
Of the 107 statements that only PostgreSQL refuses, 21 are its internal errors or crashes. The others are of these kinds:

- Its own limits: a new enum label before its commit, a complex regular expression, `COPY FREEZE` after a savepoint, long headline
  markers, `CONCURRENTLY`, `NOT VALID` and identity columns with partitions, DDL with pending trigger events, `anyarray` statistics.
- Options that have no effect here: of `VACUUM`, of operator classes and columns, and repeated ones.
- `ONLY` changes that leave a partition stricter than its parent, and `LATERAL` references to the target of `UPDATE` or `DELETE`.
- Comparisons of records with different fields, and results whose field types need a cast, which they get.
- A write to a published partition without a replica identity, if it changes no row.
- `DROP ROLE` of a role that has only default privileges, which go with it.
- Some invalid definitions: an aggregate's attributes in mixed case, `GET DIAGNOSTICS` into a row, a policy renamed to its own name.
>>>>>>> parent of d6f20180 (Return the tree to the released 69fd303e)

## Limits that PostgreSQL shares

These were listed as defects. PostgreSQL 15 has them too, so they are in the manual.

- It prints a view as `VALUES ()` for a table without columns, and as `'-2562047788:00:54.775808'::interval` for the minimum
  interval. It parses neither.
- One `translate` of a huge value ran for 10.4 s under a `statement_timeout` of 300 ms.
