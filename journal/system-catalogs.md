# Complete system catalogs

## Problem

The catalogs had the columns that psql, pg_dump and a few ORMs read, and each new tool asked for another. A
missing one gave 42P01, 42703 or 42704, which a program takes for its own mistake. Of ten introspecting
programs, five failed: pgcli on `proargdefaults`, pgloader on `pg_get_keywords`, PostGraphile on `bit`,
drizzle-kit while reading the schema, and Kysely because it listed `quorate.nodes` among the user's tables.

## Where the shapes come from

| Option | Outcome |
|---|---|
| Add what each program needs | The previous method. It never ends, and 0A000 needs handwritten lists of what is missing |
| Define the views in SQL over base tables | Not built. Each would be analyzed at startup or at first use, and would join tables that have no indexes |
| **Generate names, types and OIDs from a running PostgreSQL** | Chosen. Rows come from C++ sources, which name the columns that they fill |

`pg_proc` lists PostgreSQL's signatures that resolve here, not the registry's. The registry merges overloads
through optional parameters, and has no stable OIDs. The same list decides between 0A000 and 42883, by running
overload resolution on PostgreSQL's signatures, and gives parameters their names. Registering each operator
under its function's name, and each type's input and output routines, made every `oprcode` and `typinput` real.

A counter that Quorate does not keep is NULL. Zero would tell a tool that an index is unused.

## Quorate's own views

Tools skip `pg_*` and `information_schema`, and nothing else. Membership in an extension had hidden the schema
`quorate` from pg_dump only, and made up an extension that PostgreSQL lacks. The schema is now in no
catalog, and each view is listed under a second name in `pg_catalog`.

## Text definitions of release 0.3

`SELECT *` over a system table is expanded at each use until the upgrade converts it. So the columns and OIDs of
that release are frozen in a table, and text sees only those. That also refuses new columns while such a node
runs. Two columns changed their type, and each keeps a hidden twin with the old one.

## Cost

Milliseconds, as the median (worst) of three alternating runs of the test build on a shared machine:

| Query | Quorate | PostgreSQL |
|---|---|---|
| Count `pg_proc` | 4.5 (11.0) | 1.1 (1.7) |
| One row of `pg_type` | 0.9 (1.1) | 0.5 (1.1) |
| One table's rows of `pg_attribute` | 1.3 (1.6) | 0.4 (0.9) |
| One table's rows of `information_schema.columns` | 3.4 (3.5) | 2.8 (6.5) |

Every scan computes all rows. Passing equality conditions to the sources is the next step for large schemas.

## Wrong guesses

- `citext` first got an OID below 10000, where drivers expect only the types that they know.
- clang-format sorted two `#include` lines of one array, which broke the binary search for the lowest OIDs. The
  comparison of `pg_type` with PostgreSQL's found it.
