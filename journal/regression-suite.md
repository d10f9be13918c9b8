# Differences in PostgreSQL's regression suite

The 42,716 statements of PostgreSQL 15's suite ran on Quorate and on PostgreSQL 15.18. One that crashes 15.18 was left out
(`create_index.sql:933`), and seven others ended its connection. Quorate neither crashed nor hung.

| Mode | Matching statements |
|---|---|
| Plain: both servers get everything, so one refusal causes later differences | 32,313 (75.6%) |
| Lockstep: what Quorate refuses is undone in PostgreSQL, and temporary tables become permanent | 37,262 (87.2%) |

Most others use a feature that gives 0A000. Lockstep leaves 745 different values and 15 different orders, all explained below.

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

## Accepted only here

Of the 107 statements that only PostgreSQL refuses, 21 are its internal errors or crashes. The others are of these kinds:

- Its own limits: a new enum label before its commit, a complex regular expression, `COPY FREEZE` after a savepoint, long headline
  markers, `CONCURRENTLY`, `NOT VALID` and identity columns with partitions, DDL with pending trigger events, `anyarray` statistics.
- Options that have no effect here: of `VACUUM`, of operator classes and columns, and repeated ones.
- `LATERAL` references to the target of `UPDATE` or `DELETE`.
- Comparisons of records with different fields, and results whose field types need a cast, which they get.
- A write to a published partition without a replica identity, if it changes no row.
- `DROP ROLE` of a role that has only default privileges, which go with it.
- Some invalid definitions: an aggregate's attributes in mixed case, `GET DIAGNOSTICS` into a row, a policy renamed to its own name.

## Limits that PostgreSQL shares

These were listed as defects. PostgreSQL 15 has them too, so they are in the manual.

- It prints a view as `VALUES ()` for a table without columns, and as `'-2562047788:00:54.775808'::interval` for the minimum
  interval. It parses neither.
- One `translate` of a huge value ran for 10.4 s under a `statement_timeout` of 300 ms.
