# GIN indexes

## Problem

PostgreSQL keeps one posting list per token. Here that would be one key which all writers of the token certify,
so two inserts with a common word would conflict.

## Design

An entry is (key position, token, clustered key) with no value. Storage, replication, expiry, `verify`, salvage
and online builds treat it like any other entry, through `visit_entries`. An update writes only the entries that differ.

A condition becomes a tree of "at least k of n" nodes, which covers AND, OR and trigram similarity. The scan
merges the tokens' cursors in the order of clustered keys and skips ahead, so it needs no bitmap and stops at a
`LIMIT`. Prefixes, and more than 64 tokens, go through the sorter, which can spill. The condition is always tested
again on the row, so a token may be cut or hashed. A tree that accepts every row, as for `LIKE '%a%'`, scans the table.

Skipping is serializable: each skipped row lies in a certified range of a token that it lacks and needs.

| Choice | Reason |
|---|---|
| `jsonb_ops` hashes path and value, like `jsonb_path_ops`, and adds top-level keys | Separate keys and values would write about twice the entries and select less |
| Trigrams of the case-folded text are stored too | ICU's `ILIKE` equates `ΟΔΟΣ` with `οδος`, whose lower-case trigrams differ |
| `USING gist` on `tsvector` builds this index | Schemas such as pagila's ask for it, and the results are the same |

## Speed

One node of the test build beside PostgreSQL 15 without `fsync`, both in memory, on a heavily loaded machine.
Milliseconds for 100,000 rows with 20 words of skewed frequency, in three alternating runs, or one for a write.

| | Quorate | PostgreSQL |
|---|---|---|
| Build on `to_tsvector` | 2,281 | 3,718 |
| Build on trigrams | 1,088 | 615 |
| Build on `jsonb` | 359 | 601 |
| Insert 1,000 rows into all three | 98 | 66 |
| Two words | 6.5 to 11.4 | 1.5 to 2.9 |
| `ILIKE '%...%'` | 4.9 to 6.8 | 1.0 to 1.3 |
| `%` | 54 to 66 | 32 to 41 |
| `@>` | 1.6 to 3.8 | 1.4 to 1.8 |

So searches are up to five times slower, and were not profiled. On 1,000 rows they take 0.1 to 7.5 ms, against 0.2 to 4.4.
Planning a search took 20 ms while the estimator ran `to_tsvector` on its sample. It now guesses 1%, and the query takes 0.6 ms on 1,000 rows.

## Equality of `tsquery`

PostgreSQL compares queries without their weights and prefix flags. They were bytes inside the tree of a plain string, so `'a:A'`
differed from `'a'`. Special operators would have left grouping, hashing, arrays and index keys wrong. The flags now follow the tree,
and a `ValueKind` of its own compares, hashes and indexes only the tree, as `char(n)` does without its padding.

## Sources

Ranks, headlines and word similarity must give PostgreSQL's numbers and passages, so their formulas, constants and rounding are its own.
A review compared `ranking.cc` with an old version of PostgreSQL's source, and read the other two without one. It found a different
structure, and no name or comment of PostgreSQL's but one variable. That and seven error messages were reworded.
The stop word lists are copied data. They had a credit, but not the notices that both licences require; `NOTICE` has them now.
