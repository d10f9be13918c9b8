# The catalog

## Problem

Every statement needs the schema, at a budget of microseconds. A schema change must be transactional, reach all nodes in the log's order, and abort only the writers of its own table. The options below were weighed by reasoning; only the chosen one was built.

## Finding the catalog

| Option | Why not, or why |
|---|---|
| Read descriptors in each transaction | A storage read costs 6 to 10 us, against a budget of 40 us for the whole transaction. |
| Cache by the sequence number of the last change | Free, but an uncommitted change has no number, and the number of an unstable one can be reused after a failover. |
| Cache by a random version in the catalog's header | Chosen. Equal versions mean equal contents, whether or not the transaction commits. |

Each thread maps the snapshot's last catalog sequence number to a catalog, so the usual path reads nothing and takes no lock. A transaction that has changed the schema reads the header instead. Savepoints and rollbacks then need no code: they restore the header, and the cache still has the older version.

All schema changes write the header, so they are serial. Writers certify their table's descriptor key, which is 4 bytes for the first million objects.

The cost is a copy of the catalog's maps per change. On one node of a machine with a load average of 70 to 95, the first 500 `CREATE TABLE` statements, each with a sequence and two indexes, took 1.8 and 2.4 s, and the next 500 took 4.1 and 3.3 s. PostgreSQL without fsync took 1.2 s for each 500. A persistent map would remove the growth; a limit of 50,000 objects bounds it.

The first version wrote a descriptor at every edit, and edited once per column default, which is quadratic in a table's width. Now each descriptor is written once per statement: creating and dropping a table with 1,500 defaults takes 0.1 s, against 3.0 s in PostgreSQL.

## Expressions as text

This was the design until release 0.3.0. [Resolved trees](stored-definitions.md) replaced it.

Parse trees would tie the disk format to libpg_query's version, so descriptors hold SQL. Its deparser cannot be relied on to keep parentheses, and a lost pair would silently change a `CHECK`. So each operator expression is deparsed alone and parenthesized, and the text is stored only if it parses back to the same tree.

Renames rewrite the text. For a column that views read, resolving every reference would need the binder. Giving the table a column alias list with the old names needs nothing.

## Sequences

A fixed block of 1,000 values wastes a `smallint` sequence in 33 restarts, and stalls a node that inserts 30,000 rows per second 30 times a second. Blocks therefore start at 1 and grow eightfold while they last less than 10 s. A million `nextval` calls take 0.16 to 0.21 s, against 0.31 to 0.33 s in PostgreSQL.

`setval` must make every node drop its block. It was first a schema change of the caller, because a schema change in a transaction of its own would conflict with the caller's, as in a single-transaction restore. A rollback then undid it, unlike in PostgreSQL. Repeating it after a rollback was rejected: a lost connection has no fiber to wait on. It now commits separately, to a key that counts the calls and is not part of the catalog. A transaction reads and certifies that key at its first `nextval`, and uses no older block. The caller of `setval` drops the key from its own read-set, or it would lose to itself for ever.

Stored text had the same kind of fault: `'2025-01-01'` compared with a `timestamptz` was read in each session's zone. Only the binder knows a literal's type, so during a schema change it records the absolute text of each such literal by location, and the stored text takes that. This also admits such literals in partial indexes.

## Wrong guesses

- Rows were first read into a thread-local buffer, on the assumption that a read never suspends its fiber. Once cold reads moved to a thread pool, two fibers could have shared it. The buffer is now borrowed for the duration of the read.
- Constraint violations first confirmed their reads behind a barrier in the row writer. The session did so too, which cost each resend two barriers.

## Checks

Of 68 variants of a CSV file as spreadsheets save them, all gave PostgreSQL's rows or error message; two differ in the context line for a blank row. Blank lines and byte-order marks keep PostgreSQL's result, with a hint or warning that names the cause. 60 seeds of 300 random schema changes and writes agreed with PostgreSQL in rows and SQLSTATE class.
