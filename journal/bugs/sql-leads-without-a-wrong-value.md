# SQL leads that showed no wrong value or crash

Independent testing of SQL, schema changes, clients and guards (a model) left these leads. Each was run on release 0.3.0, and the single statements on PostgreSQL 15 too.

| Lead | Result |
|---|---|
| Two open blocks create tables with equal OIDs, beside 300 other schema changes | Each sees its own table, and the one that commits keeps its rows and index name |
| `DROP VIEW ... CASCADE` over a chain of 3,000 views | 0.1 s. The drop no longer recurses |
| Operands of pseudo-types | Errors, some with another SQLSTATE than PostgreSQL's. One [read an uninitialized value](pseudo-type-operand-uninitialized.md) |
| A date after 294276 compared with a timestamp; an unpaired surrogate in `json`; a back-reference | Errors, as the manual says |
| A constant error in a subquery; equal `nextval` calls in the select list and a key | As the manual says |
| `CHECK (id::int % 3 = 0)` after a change of `id` to `text` | Keeps its meaning. PostgreSQL refuses the change |
| The name of a `LIKE` index after a column rename | Follows the new name, and in PostgreSQL the old one. Fixed in release 0.4 |
| A custom setting after the rollback of its first `SET` | Undefined, where PostgreSQL has an empty string. Fixed in release 0.4 |
| `statement_timestamp()` in the message that begins a block | Differs from `transaction_timestamp()`, which PostgreSQL's equals. Fixed in release 0.4 |
| An ungrouped column where PostgreSQL gives 42803 | 8 of 50 forms are accepted, and none returns a value from an arbitrary row: the column is unused (under `EXISTS`, `OR true`, an unused window or field), constant (`tableoid`), or determined by a key that is its lossless cast or collation. Views of earlier releases may have these forms, so they stay |
| `ADD x CHECK (x < y), ADD y`; `f::numeric(8, 2)` under `GROUP BY f::numeric` | Errors, where PostgreSQL succeeds |

Not run: the privilege checks that are stricter than PostgreSQL's, and two slow plans (`> ALL`, `LATERAL ... DISTINCT ON`).
