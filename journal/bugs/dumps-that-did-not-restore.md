# Dumps that `pg_dump` reported as good did not restore

**Found by.** Independent testing of clients, routines, migrations and schema changes (models).

| Symptom | Cause | Fix |
|---|---|---|
| A `RETURN` or `BEGIN ATOMIC` body failed in PostgreSQL, or changed its meaning | The dump had its source text | It is printed from its tree, modifications included |
| `SET search_path TO` had no value | An empty path was shown as nothing | It is shown as `""` |
| A body with `ON CONFLICT` failed | Creation planned it, and needed the index | Without `check_function_bodies` it is only analyzed. A named constraint is a dependency |
| An extension was missing | Only relations were searched | Domains, routines and triggers are too |
| Two types had one name | A renamed or moved relation ignored types | 42710 |
| A `regproc` constant preceded its function | It was no dependency | It is |
| A checked function did not find a declared type | Declarations used the caller's path and role | They use those of the call, from cluster version 5 on |
| `pg_restore --jobs` left a table empty | Its load depended on whole descriptors, which other jobs change | A row type or a qualified `regclass` certifies only the key of the relation's name, which is now also written when the name or the columns change. A `NOT VALID` constraint of a domain depends in `pg_depend` on the tables that may use it |
| A view with the minimum interval, or a `VALUES` row without columns, did not parse | No such input | The interval is accepted, and the rows are printed as a `SELECT` |

**Cost.** `pg_depend` has rows that PostgreSQL lacks. A body that only mentions `citext` or a function of `uuid-ossp` makes the dump create that extension.

**Left.** A `regproc` constant or a duplicate type name from release 0.4.0 must be created again or renamed. A parallel restore of PostgreSQL's own dump can still abort a load by adding a domain's `NOT VALID` constraint: making the writer independent of it would let a lagging node skip the check. PostgreSQL does not read the minimum interval, from its own dumps either.

**Test.** `tests/cluster/schema/test_restored_dumps.py`.
