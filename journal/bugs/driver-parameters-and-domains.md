# Drivers' calls, domains and upserts failed

All were found by independent testing of clients (a model). The tests are in `test_driver_statements.py`, with the real drivers.

| Symptom | Cause | Fix |
|---|---|---|
| pgJDBC's `CallableStatement` got 42883 | The driver passes each output as a parameter of type `void` | A function call omits such an argument, and `CALL` infers its type |
| A pgJDBC batch with an array of a domain broke its connection | The description replaced the declared type by its base | It repeats a declared domain, which [the parameter also has](domain-parameters-were-unchecked.md) |
| asyncpg could not read a composite value with a field of a domain | The binary row had the base type's OID, and `pg_attribute` the domain's | A composite value names the domain. An anonymous record keeps the base type, because asyncpg has no codec for a domain there |
| `ON CONFLICT ... WHERE status = $1`, as SQLAlchemy sends it, got 42P10 | The index was chosen before the parameters were bound | Each execution chooses among the indexes with those keys. Unlike in PostgreSQL, that also works in a generic plan |
| `WHERE is_open = $1` still missed an index with `WHERE is_open` | Only a comparison could be implied | An equality also implies a Boolean column, or its negation |

Independent testing of that fix (a model) found that it evaluated an unreached branch of `CASE`. Those now stay as they are written.

**Still open:** asyncpg's binary `COPY` after a description from an old snapshot. The driver sends the same Parse and Describe before a query and before a `COPY`, and replaces a cached description only after an execution of it has failed. The query needs the snapshot's types, and the `COPY` the current ones.

| Option | Why it was rejected |
|---|---|
| Describe the current types | The query would then fail, or convert the snapshot's values, in a block that has only read |
| Give 40001 at the Describe | It aborts that block too; see `test_binary_copy_from_executed_description_stores_no_wrong_value` |
| Read the data with the described types | Binary data names no types, so a client that sends the new ones would store wrong values |
