# Partitions are ordinary tables

**Problem.** Schemas such as pagila's use declarative partitioning, and it was the most frequent 0A000 in PostgreSQL's
regression suite. The alternatives below were rejected by reasoning, not measured.

| Question | Chosen | Rejected |
|---|---|---|
| Storage | A table per partition; the parent is a table that stays empty | One table with partitions as views: `ATTACH` and `DROP` would write every row |
| Schema changes | Run on the parent, then apply the difference of its descriptors to each partition. One check then compares every changed partition with its parent | Recursion and a guard in each of about twenty commands. Only `ALTER TYPE` recurses, because `USING` is in no descriptor |
| Bounds | In the parent, as sorted intervals of encoded keys, for lists too | In the partitions: every insert would certify all their descriptors |
| Pruning | One algorithm, run on constants when planning and on all operands at each start | Constants only: most plans here are generic |
| Hash | PostgreSQL's function | Our own: a dump loads rows directly into their partitions |

A row of the parent carries its partition's OID and row identifier in two extra slots, so updates, locks and
`tableoid` work above one append. A leaf's write plan is built at its first row in each statement.

## Cost

Three alternating runs of the test build, on three local nodes of a shared machine, with one Python client and 200,000
rows of two integers:

| Range partitions | `INSERT ... SELECT`, s | First point read, ms | Prepared point read, median µs |
|---|---|---|---|
| None | 0.32, 0.23, 0.24 | 5.3, 1.3, 1.2 | 157, 138, 115 |
| 10 | 0.35, 0.31, 0.20 | 5.6, 1.4, 7.3 | 141, 139, 142 |
| 1,000 | 0.31, 0.25, 0.27 | 52, 82, 29 | 153, 98, 100 |

Only planning grows with the partitions, because a generic plan has a scan for each.

## Where the difference of descriptors was wrong

Independent testing (a model) found three kinds of error in that choice.

- A partition may have its own default, `NOT NULL` or trigger mode. A command that left the parent unchanged did not reach it, and any other change of the parent's element overwrote it. Those commands now visit the partitions themselves.
- No privilege was checked on a partition. The parent's owner could add a `CHECK` whose function ran as the partition's owner. Changes of columns and checks now need that ownership, as in PostgreSQL. So does an index with an expression, which PostgreSQL accepts.
- The final check covered only changed descriptors, so an attached subtree brought a `ttl` below a foreign key. It now covers that subtree.
- A statement with several actions was propagated once, at its end. So a partition was retyped before it lost a constraint, a middle table passed on a new column twice, and `DROP a, ADD a` in a partition looked like no change. Drops now precede a change of types, tables are visited from the leaves upwards, and a partition refuses `DROP COLUMN` at once.
- A new column's rows got the default of the final descriptor, not that of `ADD COLUMN`. The statement now records the latter.
- A change of types validated the root's foreign keys before its partitions had their new values. It now does so last.

## Online index builds and type changes

**Problem.** On 4 million rows, `CREATE INDEX` stopped inserts for 4.2 s, against 35 ms on an ordinary table. A type change stopped
them for 5 s and then failed at the limit of 1 GiB.

| Option | Consequence |
|---|---|
| One online change per partition, completed as it goes | A failure in the last partition cannot undo a conversion of the first. Queries of the parent would meet two types for one column. |
| The statement's session drives the partitions, and completes them together | A failed node leaves changes that others complete one by one. |
| One pending change on the parent, with a part in each table below it | Chosen. A step of the parent lists the parts that have rows left, and the step that finds none completes all. Only the parent's change has a heartbeat and is taken over. |

No field was added: a pending index whose parent index is pending is a part, and so is a column rewrite below another. A part that is
ready was the partition's own index, so a removal only releases it. For that reason a partition that joins during a build gets a pending
part, even if it is empty. The price is space: every copy stays until the end, as for an ordinary table.

One run of the test build on a busy machine, with 2 million rows of 300 bytes beside 100 inserts a second:

| Statement | Ordinary table: duration, longest insert | Two partitions |
|---|---|---|
| `CREATE INDEX` | 0.8 s, 31 ms | 1.0 s, 42 ms |
| `ALTER TYPE` | 2.4 s, 13 ms | 3.3 s, 22 ms |

Indexes of `pg_index` were always `indisready`. `pg_dump` includes an invalid index of a partitioned table if it is ready, so a
pending one is not.

## Adding and removing partitions beside writers

**Problem.** The bounds are in the parent's descriptor, which every writer certified. A partition's foreign key also rewrote the
descriptor of the referenced table. So a nightly `CREATE TABLE ... PARTITION OF` waited for every open block of both tables, or
aborted it.

| Option | Consequence |
|---|---|
| Derive the bounds from the partitions' descriptors when the catalog is loaded | The catalog loads and caches single descriptors. It does nothing for the referenced table. |
| A descriptor of its own for each list | Every reader of a `Relation` changes. |
| Keep the descriptors, and let a look-up certify another key, which a change of only these lists does not write | Chosen. |

The default is now unsafe for whoever reads a list, so these are all the readers, each with a case in `test_partition_maintenance.py`:

| Reader | Certifies |
|---|---|
| A row that is routed to a partition, or a search that is pruned to it | That partition, whose descriptor its removal rewrites. A new partition rewrites that of the default one |
| A search of keys without a partition, a failed routing, a missing parent, `list_partition_tree()` | The parent's descriptor |
| The removal of a referenced key | The referenced table's descriptor and each referencing partition, only when it happens. That needs a partition that makes the writer notice it, so the first one is a full change |
| A schema change | The header, or with a merge the descriptors that it can reach |

A `READ COMMITTED` block used to be safe through the parent's lock. Without more, a block that had only searched a dropped partition
would have got 40001. So a writing statement locks what it certifies, and a plain query's dependency ends with the query.

## Widening

Only integers and `varchar` were widened in place, and only without `USING`, which migration tools write. An index on `lower(name)` also
forced a rewrite in one transaction. An expression cannot see a modifier, so such an index now stays; after a change of the type itself
it stays under the rule that already spared checks. That rule had missed casts: `x::bit(64)` extends the sign by the width.
