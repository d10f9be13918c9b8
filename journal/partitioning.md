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
