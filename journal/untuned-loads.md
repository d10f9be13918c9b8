# Untuned loads

The benchmarks and the fault suite use loads that the code was developed against. This entry records
loads that were written from the manual alone, by someone who had written none of the code. Each
has an exact oracle, or is timed at two sizes that differ tenfold. The scripts were not kept; each
fault that gave an error or a wrong answer has a regression test.

All times are processor seconds of one node, from single runs on a machine with a load of 40 to 70.

## Faults

| Symptom | Cause | Change | Before | After |
|---|---|---|---|---|
| After an upgrade from 0.1.0, a stored `'pg_tables'::regclass` read as `pg_stat_statements`, and a view with `*` over `pg_stat_activity` failed | System views were numbered in order of definition, and three new columns were inserted in the middle | One append-only list numbers them, and new columns go last | 28 OIDs moved | None |
| `FOR UPDATE` of 100,000 rows in the order of another column filled the cluster's lock table | Beyond 16,384 rows, each batch locked a range over nearly the whole table, and each range takes an entry for every locked key in it | A batch locks only the gaps between the transaction's ranges | 300,000 rows and their update: over 25 s | 3.7 s |
| Point reads were slow in a snapshot taken just after a large commit | Each decoded a staged block of 32 KiB from its start | An offset for every 512 bytes, built with the block's filter | 41% of the samples of the case above | 4% |
| `DROP SCHEMA` was quadratic, without yielding | Each relation scanned the catalog for its dependents | The catalog indexes dependents | 2,000 tables and views: 2.5 s | 0.1 s |
| A block that creates tables was quadratic | Each constraint name scanned the catalog, and each `CREATE INDEX` the read-set | An index of constraint names; the table's size is tested first | 2,000 tables: 7.4 s | 2.6 s |
| `obj_description` and `col_description` over `pg_class` were quadratic | Each call visited every comment | Look-ups by OID | 2,000 tables: 1.8 s | 0.05 s |
| `TRUNCATE` slowed down until the next flush | The apply thread sorted all unflushed discarded ranges twice | It merges them, which is still linear in their number | 4,000 rounds: 16 s | 8 s |
| A statement with 150,000 `VALUES` rows delayed its thread's other sessions | Every pass of the optimizer copied and walked all rows, and their coercion did not yield | Copies share the rows, passes skip the constants, and the binder yields | Longest wait of another session: 221 to 422 ms | 45 to 55 ms |
| Inserting values of 20 to 50 MB took a node beyond its budget of 256 MiB, in one load to 303 MiB | A flush copied each value into its block, while the next request was being admitted | A value of 1 MiB or more is written from where it lies, as a block of its own | Peak of 12 inserts in three alternating runs, in which some inserts of 50 MB were refused: 246, 217 and 263 MiB | 225, 227 and 226 MiB |
| Sequelize could not describe a table | `pg_statio_all_tables` was missing | Added, with NULL counters | | |

The slow lock case was first blamed on the staged blocks, which led its profile. Indexing them left it
above 25 s, and only then did the overlapping ranges show. Its two rows above therefore share one
final figure.

Views that an unreleased build created over system views refer to that build's OIDs and columns, and
may have to be created again. The released numbering took precedence.

## Loads that found nothing

| Load | Oracle | Amount |
|---|---|---|
| Eight clients on three nodes send blocks, multi-statement queries and pipelines with replay: upserts, `MERGE`, cascading and deferred foreign keys, savepoints, sequences, locks, `SET LOCAL`. Some runs add schema changes, kills and pauses of the sequencer, or a rolling upgrade | Each transaction increments one row and stores its value unseen, which gives the commit order. PostgreSQL repeats them in that order, and every result and row must match | 66,000 transactions in 19 runs |
| Keys of 2,500 bytes, `bytea` keys of `00` and `FF`, values from empty to 1.5 MB, mass deletes and `TRUNCATE`, beside old snapshots and cursors, with kills and wiped disks at a 256 MiB budget. One run starts on 0.1.0 | PostgreSQL, statement by statement; `quorate verify` | 6,500 steps in 4 runs |
| Expiry, changes of `ttl`, rewrites and bulk writes beside a backup and an archiver | Index against table in one snapshot, a conserved sum, two restores | 45 s |
| All kinds of locks, with cancellation, disconnection, kills and pauses | Conserved sums, each job done once, an empty `pg_locks` | 4,200 commits |
| Blocks that build indexes and then commit, roll back or disconnect, beside replayed writers and kills | Index queries against a scan; no provisional index remains | 1,300 migrations, 33,000 writes |
| pgbench with foreign keys and replay, in its three protocols, while the sequencer is killed | Its four sums, and one history row for each acknowledged transaction | 14,250 transactions |
| Generated expressions stored as views by 0.1.0 | The same results after the upgrade | 5,311 views |
| Django 3.2: migrations in both directions, queries, `inspectdb`, fixtures | Output equal to PostgreSQL's | 499 lines |
| The differential, query and equivalence generators, from seeds 73100000, 7310000 and 7310000 | Their own | 410,000 and 50,000 statements; scale 4. The one difference is the documented rejection of unpaired surrogates in `json` |
| 20 loads aimed at a 256 MiB budget | Anonymous memory, sampled every 20 ms | 19 stayed within it, 10 of them by answering 53200 or 54000 |
| Scans over deleted and expired rows; 3,000 tables, then dropped | Time per query; disk space and descriptors | The space was free after a minute |

One replay run differed in a row that hashed a `timestamptz` literal. psycopg had been preparing
statements by itself, and a prepared statement keeps the time zone of its parsing, on both servers.
The nine runs with the same statements and without automatic preparing had no difference.

## Noticed and left

- A `READ COMMITTED` block that locks rows one by one compares all its reads again after each grant:
  13.8 s for 8,000 rows, against 4.1 s at `SERIALIZABLE`.
- Flushes and merges still hold one copy of each large value that they read, which no request is
  charged for. Reserving a staged block's size before reading it changed nothing: 225 to 271 MiB.
- Each change of a `ttl` loads the whole expiry history again: 0.8 s for 400 changes, 13.5 s for 4,000.
- A query of one table's catalog rows computes those of all tables, about 9 ms with 2,000 tables.
- A block that deletes the first row again and again steps over its own deletions: 1.9 s for 5,000.
- After 150,000 `VALUES` rows, freeing the parse tree and the plan takes 50 ms without yielding. The
  other 27 heavy statements yielded within 230 ms, and most within 15 ms.
- Sequelize's `findOrCreate` and enums need PL/pgSQL, Knex's `whereJsonPath` needs `jsonpath`, and
  MikroORM's schema generator sets `session_replication_role`. All get 0A000.
