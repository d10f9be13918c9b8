# Statement descriptions

## Problem

A driver encodes binary parameters and binary `COPY` data from a Describe. PostgreSQL locks the
described tables until the transaction ends, so their types cannot change in between. Here a schema
change waits for no reader, and `bigint` 1500 was stored as `float8` 7.41e-321.

Release 0.3.0 kept a history of up to 256 descriptions per session, with four flags and a memory
account, after about ten fixes of fixes (`journal/bugs/*descri*`). It still dropped descriptions, and it
refused a valid Parse and Bind after a Sync, because it tried to protect more than PostgreSQL does.
Beyond its transaction, nothing tells which types a client has used.

## Options

| Option | Outcome |
|---|---|
| Add the described catalog keys to the read-set | Smallest, but a `CREATE INDEX` between Describe and Bind would abort every client of asyncpg without a statement cache, readers too. Rejected unbuilt |
| Take the transaction's snapshot at Describe | The rerun after the conflict infers the new types for the old bytes, and `SET TRANSACTION` could not follow a Describe. Rejected unbuilt |
| Keep the described catalog, and compare types when a described object has changed | Built |

`DescribedCatalog` holds one catalog pointer and the committed version of each described object: the
set that PostgreSQL would have locked. While no other transaction changes one of them, it follows the
transaction's catalog, own changes included, and costs a Bind one pointer comparison. Otherwise the
statement is bound in both catalogs, and keeps the old parameter types, as if the schema change had
waited. If the client may equally expect the new types, it gets 40001.

The old catalog is bound without the optimizer, whose samples would decode new rows with an old descriptor.

A barrier in every Describe would add a round trip between sites to each read of drivers that describe
every statement. Only types that can outlive their snapshot take one. That now includes the unnamed
query of plain columns, which a lagging node could describe for a later `COPY`.

## What PostgreSQL shares

`test_binary_value_has_type_of_its_transaction` sends the same messages to both servers, around a change
from `bigint` to `float8`. Both store the same value in each case, for an `INSERT` and for a binary `COPY`:

| Between Describe and data | Value encoded as | Stored | Release 0.3.0 |
|---|---|---|---|
| Sync, then another session's change | `float8` | 1500 | Error |
| The same | `bigint` | 7.41e-321 | Error |
| The block's own change | `float8` | 1500 | Error |
| The same | `bigint` | 7.41e-321 | Error |

Two checks go beyond the transaction, both for `COPY` alone. A read-only block with an old snapshot, or a
node without a quorum, describes old types where PostgreSQL would describe new ones, so that catalog is
kept. And asyncpg caches the named description without ever executing it. PostgreSQL then reads its
bytes as the new type, as in the second row; the 0A000 stays, because it is no false error.

It is a false error if that description came from a block's old snapshot. Two remedies were rejected unbuilt. Decoding the data as the described types
would store wrong values for a client that knows the new ones. Describing the current types would make the same query fail in that read-only block.
