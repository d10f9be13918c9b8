# Merging concurrent schema changes

## Problem

Every schema change rewrites the catalog's header, which holds the version and the allocators. So any two conflicted. A
statement outside a block was run again, but a block got 40001: pgloader failed on its parallel `CREATE INDEX` blocks, a
program with a temporary table per request aborted itself, and each such table aborted a running migration.

## Options

| Option | Verdict |
|---|---|
| One lock for all schema changes, held to the commit | One idle block with a temporary table would stop every migration, and a client with two connections would wait for itself. Not built |
| A session-local store for temporary objects | Estimated at 2,500 lines, and no help to pgloader. Not built |
| Merge independent changes | Built |

A merge needs three things.

**Identifiers that do not collide.** Stripes per node need no coordination, but make storage identifiers sixteen times
sparser, and those are a prefix of every key. Random ones suit only temporary objects. So a block reserves a range with a
separate commit of the header: 8 OIDs, doubling to 256. The rest is discarded with the transaction, which keeps OIDs in
the order of creation, unless the session has temporary objects and would waste them too fast. A single statement
reserves nothing, because the server can run it again. Beside 9 clients with temporary tables, though, a `CREATE TABLE AS` of
3 s then took 15 s. So it merges too if it has lost once, or if a temporary schema exists.

**A test of independence.** Look-ups by name or OID are certified key by key, as those of any statement. That leaves the
scans for dependents: `DROP TYPE` finds no user of the type while another block creates one. So neither side's
descriptors may reach one that the other side changed, directly or through other descriptors. A list of the fields that
hold OIDs would silently miss the next new field. The test instead reads a possible OID at every offset of the encoded
descriptor, like a conservative garbage collector, and a false match costs one 40001.

That was not as independent of the format as intended. Stored constants, such as the sequence of `nextval`, are not
varints, and a `Type` keeps flags above its OID; the first version missed composite types for that reason, which the
test with a nested type found.

A review of the scans found two dependencies that have no OID: a publication of all tables, and the functions that the
body of an indexed function names. A change of a database therefore conflicts with every permanent one, and one of a
routine, schema or enum with any table that has an expression index.

A transaction that lists the system catalogs may act on anything that it saw, so it passes only temporary objects.

**A header that follows the latest one.** The comparison of snapshots asks the merger instead of reporting the header. The
transaction's catalog is then the snapshot's plus its own descriptors, identified by the XOR of both versions. Nothing
is written for that, so a rollback to a savepoint needs no special case. The commit writes the real header. If it loses
on that key, it takes an implicit lock, merges again and resubmits. An explicit lock would have stopped all schema
changes while that commit waited for some row.

## Result

Twelve `pgbench` clients on three nodes ran blocks that create a table with `ON COMMIT DROP` and insert a row, for 5 s without
retries. The test build ran on a busy machine, alternating with the earlier one.

| | Committed | 40001 |
|---|---|---|
| Before | 1,682 / 1,899 / 2,362 | 4,210 / 5,149 / 6,939 |
| After | 2,262 / 2,994 / 3,127 | 0 / 0 / 0 |

## Wrong guesses

- Merging only at the commit looked sufficient. But the block's own reservation changes the header, so every later
  refresh, and every validation of an error, would have given 40001.
- A lock in the middle of a statement must still move the snapshot, or an index build on a busy table loses at its
  commit. The statement then has an outdated catalog, so each further look-up is compared at once.
- The cache held each catalog with the database of the session that had edited it, and passed that on to later versions.
  Sessions select their own, so it had gone unnoticed. The merger then saw no change in other databases, and a view
  outlived its table. All fixed cases had used one database; random pairs of blocks, compared with both serial
  orders, found it within seconds.
- Temporary names shared the 65,536 name keys. By arithmetic, a migration that takes 100 names beside 1,000 temporary
  ones would lose three times in four, so those neither write nor read a name key. Between permanent names, such a
  collision remains, and costs a 40001.
- A query of `pg_class` reads each listed descriptor by its key, so the end of another session still aborted a migration, in
  2 of 20 test runs. A merging transaction now skips other sessions' temporary objects.
- The last step of an online change cannot merge, since it must not be revalidated. Beside those clients it starved for
  20 s, and now takes the implicit lock after a loss.

## One table

Two blocks that index one table change one descriptor. Merging its fields was not built: the later block waits for an
advisory lock, and runs its statement again on the new definition. PostgreSQL builds both at once.

## READ COMMITTED

A schema change turns such a block into a snapshot one, so that a later `UPDATE` could get 40001 instead of waiting.
For a temporary relation that is unnecessary, and the block keeps its level. Its descriptors have no locks, so each
move of the snapshot compares them.
