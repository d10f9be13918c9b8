# Collations, text search and encodings

## Problem

`'MÜNCHEN' ILIKE 'münchen'` was false, and `Zwickau` sorted before `aachen`. Comparison, hashing and keys look at
a value's kind only, so nothing could carry a collation.

## Where a collation lives

| Option | Outcome |
|---|---|
| A field in columns, domains, record fields, result columns and variables | Rejected: each copy of a type could lose it |
| A value kind per collation | Rejected: a change of collation would convert values, and equality would pay for it |
| **16 bits of `Type`, derived bottom-up in `make_resolved`** | Chosen. `Type` keeps its 16 bytes, and views, subqueries and `CREATE TABLE AS` needed no code |

The default collation is resolved at lowering. Background work selects no database, so a table's expression
takes it from the table's schema.

For order, the first plan wrapped each operand in a sort-key function. An index would then have been an
expression index, which foreign keys, `ON CONFLICT` and index-only scans do not use. Instead `KeyOrder` has the
collation, and a key is ICU's sort key followed by the text. All of those paths already passed a `KeyOrder`.

## Versions of ICU

| Option | Outcome |
|---|---|
| No sort keys in indexes | Safe, but every `ORDER BY name LIMIT 10` scans the table |
| Link ICU statically | 31 MB of data in each program, and the next Debian release still changes it |
| Store the rules with the index, as for time zones | ICU cannot load another version's root order |
| **Record the version; other nodes neither read nor write the index** | Chosen. Rows stay in byte order, so no version makes them unreachable |

`C.utf8` takes its tables from ICU too, which avoids a dependency on the C library's version and locale files.
libstemmer reports no version, so it is linked statically.

## What testing found

- The script that compares collations with PostgreSQL passed at once, because its `INSERT` failed on both servers
  and every table was empty. It hid that the planner took an index's order without comparing collations, which
  independent testing (a model) found. A script now marks each statement that may fail.
- A recursive query lost its collation at the self-reference. PostgreSQL gives a domain's `VALUE` the base type's
  collation, and a `RETURN` body the default one.
- The tokenizer is a set of longest-match scanners. In 12,000 random calls of the search functions, one differed:
  PostgreSQL drops an unclosed tag whose quoted attribute ends with an escape. That is not copied.
- 83 of 20,000 headlines with a repeated operand had an extra fragment delimiter. None does now.

## Encodings

iconv's single-byte tables equal PostgreSQL's, which a test checks for every byte. Single bytes also let `COPY`
convert each message without state. It delivers the text before an undefined byte first, so the error names its line.

## Speed

See [token-indexes.md](token-indexes.md) for the method. In a database with the locale `de-DE`, over 100,000 rows, in milliseconds:

| | Quorate | PostgreSQL |
|---|---|---|
| Sort by name | 105 to 191 | 105 to 184 |
| `ILIKE`, parallel scan | 9 to 29 | 36 to 75 |
| `to_tsvector` of 20 words, parallel scan | 128 to 653 | 815 to 1,071 |
| Index on the name | 157 to 318 | 113 to 114 |

These are two sets of runs. On 1,000 rows and one thread, `to_tsvector` takes 19 to 28 ms against 20 to 39.
