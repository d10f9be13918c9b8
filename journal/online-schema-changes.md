# Online schema changes

## Problem

Building an index in one transaction must certify the whole table, so under load it never commits, and its write-set has no bound.

## Design

Systems that lease schemas pass through delete-only and write-only states, and wait out the leases between them. Certification makes that unnecessary: once the index's descriptor commits, every writer that has not seen it aborts. One pending state is enough, with no waiting.

What a backfill step certifies decides whether it can finish. Only the second option was built.

| Option | Consequence |
|---|---|
| The rows it read | Any update in the range aborts the step. A row updated more often than once per round trip blocks the build for ever. |
| Only the entries it writes | Chosen. A writer that changes a row's entry removes the old one, present or not, which is the key that the step writes. Updates of other columns do not conflict. |

A row whose indexed column is itself hot would still block the step. But its writers have created its entry, so after a conflict the step reads first and skips existing entries. Steps shrink fourfold after a conflict and double after a commit, up to 4,096 rows.

One case needs care: during a unique build, a deleted row's entry may belong to its duplicate. The writer reads the entry and leaves it if it points elsewhere.

Each step stores its position. Every node looks for a position that has stopped moving and continues from it, so no lease or election is needed. Two nodes that both continue only conflict on the position.

## Adding a primary key

Dumps and `pgbench -i` add primary keys after the data.

| Option | Result |
|---|---|
| Keep the key as a secondary index | Online, but each look-up costs two reads and each insert two writes, for good. |
| Rewrite the table in one transaction if it is under 128 MiB, else as above | The first version. The rewrite lost to any concurrent write, and large tables, which matter most, stayed slow. |
| Build the index, then copy the table online while writers mirror their changes | Chosen. Uniqueness already holds during the copy, so the mirror checks nothing. |

Merged increments bypass the row writer, and would have been lost from the copy. They are disabled for a table while it is reclustered.

## Figures

500,000 rows of 190 bytes on one node with a synced log, beside PostgreSQL 15 without fsync, two alternating runs each. The machine was shared, with a load average near 90 on 32 cores, so these are upper bounds.

| Statement | Quorate, s | PostgreSQL, s |
|---|---|---|
| `COPY FROM`, no primary key | 2.3, 2.7 | 0.87, 0.72 |
| `COPY TO` | 0.47, 1.07 | 0.72, 0.80 |
| `ADD CHECK` | 0.17, 0.16 | 0.07, 0.07 |
| `CREATE INDEX` | 1.4, 1.4 | 0.24, 0.29 |
| `ADD PRIMARY KEY` | 5.1, 4.2 | 0.28, 0.30 |

A build is 5 times slower, and a primary key 14 to 18 times. Entries pass through certification, the log and apply in steps that wait for each other, where PostgreSQL sorts once; a primary key also copies every row. Across sites a step takes a round trip, which caps a build near 200,000 rows per second. Several steps in flight would lift that. The effect of a build on the latency of other writes has not been measured.
