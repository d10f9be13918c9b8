# The representation of SQL values

## Problem

A transaction has about 40 microseconds of CPU at its origin, so reading, comparing and encoding a
value must not allocate or look up its type. The results must still match PostgreSQL digit for digit.

The alternatives below were weighed on paper and not built, unless numbers are given. Timings are of
one aggregate over a table, the median of three alternating runs, on a machine shared with other load.

## A value is 24 bytes and knows its physical kind

Sixteen bytes cannot hold an interval, a UUID or a 128-bit decimal beside a tag, so each would
allocate. Twenty-four bytes hold them all, and strings of up to 22 bytes. Longer values are
reference-counted rather than kept in a per-statement arena, because a streaming query would have to
decide when the arena can be reset, and constants in cached plans outlive statements.

Comparison, hashing and both encodings depend on the kind alone. All integer widths share one kind
and one variable-length key encoding, so an `int8` parameter probes an `int4` index with no cast. An
enum is stored as a sort key that never changes, so sorting it needs no catalog.

The cost: comparisons of `date` with `timestamp` go through a cast, not through operators of their
own. A date beyond the year 294276 then raises an error, and a `date` column compared with a
timestamp cannot use its index.

## numeric: 128 bits, then text

Up to 38 digits, a numeric is a coefficient and a scale. Longer ones are kept as their text and
converted to Boost.Multiprecision for arithmetic. Over 300,000 rows, `sum(n * 1.19)` took 40 ms
against PostgreSQL's 59 ms, and `sum(n / 7)` 60 ms against 66 ms.

PostgreSQL derives result scales from its base-10000 storage, so we compute the leading base-10000
digit although we store none. Wrong guess: that an accurate estimate of a logarithm's magnitude would
pick the same scale. `log(exp(10), x)` got one more digit than in PostgreSQL, which estimates from two
truncated digits. We now truncate too.

## jsonb is normalized text

A binary format with offset tables gives logarithmic key look-up, but needs a second implementation of
every function that `json` also has. We store the output form: sorted unique keys and canonical
numbers. One cursor serves both types and output is a copy.

| Operation | Rows | PostgreSQL | Quorate |
|---|---|---|---|
| `j ->> 'z'`, 4 members | 300,000 | 67 ms | 65 ms |
| `j::text::jsonb` | 300,000 | 406 ms | 237 ms |
| `jsonb_set`, which normalizes again | 300,000 | 157 ms | 295 ms |
| 50,000 look-ups in 1,000 members | 1,000,000 | 125 ms | 1,241 ms |

That last row walked every member. A normalized key has one spelling, so a look-up now searches for
`"key": ` with `memmem`, and scans the structure before a candidate only if a nested object precedes
it. Against PostgreSQL reading the same stored document of 1,000 members, a scan with 476,000 look-ups
now takes 1.0 times its CPU time if the members are flat and 1.2 times if they are objects (single
runs on a shared machine). These statements differ from the one above, so the gain itself is untimed.
The row encoding has free tags, so an indexed form can still be added.
Boost.JSON does the parsing because its event interface passes each number's text, and `jsonb` needs
`1e400` and `1.10` exactly.

## Floats: the shortest text is not always PostgreSQL's

`std::to_chars` prints `1e23` for the double nearest to it. PostgreSQL prints `9.999999999999999e+22`,
because it never picks a decimal exactly halfway between two floats. We detect that case with integer
arithmetic and add digits.

## to_char

Parsing the format for every row made `to_char` 5.2 times slower than PostgreSQL (495 ms against 96 ms
over 300,000 rows). Caching the latest format per thread, together with cheaper integer formatting,
brought the ratio to 1.4 over 1,000,000 rows. The two changes were not timed separately, and the later
run's scan was slower, which flatters the ratio.
