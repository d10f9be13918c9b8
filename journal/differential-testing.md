# Random comparison with PostgreSQL

## Problem

Examples written by the author of a function share the author's beliefs about PostgreSQL. Random
statements do not, but a deep random expression usually fails somewhere, two servers may report
different failures, and a mismatch in it is slow to reduce.

## Design

- Expressions grow bottom-up. An operand is always an expression on which both servers already agreed,
  so a statement adds one operation and no reducer is needed. 86% of all statements succeed.
- Signatures are read from PostgreSQL's `pg_proc` and `pg_operator`. That found two overloads that we
  had not known of: `length(bytea, name)` and `width_bucket` over an array.
- Table queries are fully determined: predicates cannot fail, orderings end in a unique column, and
  grouped output uses only types whose equal values print alike.
- Outcomes other than identity are counted apart, so refusing everything cannot pass.

## Runs

Differences were fixed between runs.

| Statements | Mismatches | Main causes |
|---|---|---|
| 37,431 | 94 | fractional seconds with milliseconds in an interval; `PM-08:00` read as a zone; missing overloads |
| 228,830 | 51 | an `UPDATE` of no rows accepted a constant too large for its column; the last digit of `stddev`; a timestamp accepted as an interval |
| 566,426 | 9 | spaces in array bounds and exponents; very large powers |
| 1,038,208 | 11 | reversed array bounds; an ISO timestamp accepted as a time |
| 1,037,267, new seeds | 6 | day-of-year dates; `width_bucket` beyond `integer` |
| 1,037,212 | 2 | the SQLSTATE of text that is not a time, one of them caused by the previous fix |
| 1,037,212, the same seeds | 0 | |
| 1,036,327, seeds from 100000 | 3 | a constant error in an `UPDATE` of no rows; the order of two errors; a timestamp as a time |
| 1,024,487, from 200000, with random patterns | 3 | two texts that are not times; a pattern too complex for PostgreSQL, now counted apart |
| from 300000 | | aborted: the disk stalled and two nodes refused connections |
| 1,013,231, from 400000 | 2 | `char(n)` trimmed before its truncation to `name`; the has-NULL flag of `trim_array`, now skipped |
| 1,013,850, from 500000 | 1 | `1 1.0` accepted as a date |
| 1,012,469, from 600000 | 3 | a capture group in an optional atom inside a loop (fixed); `PT1.5H` as a time; `{"0"}` as an interval |
| 1,013,630, from 700000 | 1 | `to_char` of a negative NaN |
| 1,013,630, the same seeds | 0 | |
| 1,011,130, from 800000 | 13 | twelve from one wrong stored value, since fixed: a shared plan read `'90'` for an `interval day` column as seconds; the SQLSTATE of an array literal as a timestamp |
| 2,025,655, from 900000, against 15.18 | 12 | all from an overflow in that version's `right()` |
| 964,621, from 910000, with damaged dates and simple queries | 5 | a summer-time abbreviation before a date |
| 1,021,050, from 920000 | 0 | the first million on new seeds to pass at once |
| 1,022,104, from 930000 | 0 | |
| 1,008,963, from 940000, with three more generators | 4 | the width of `HH` in a negative interval; the order of two errors; an unpaired surrogate in `json` |
| 1,016,354, from 950000, with `COPY` | 2 | `HEADER match` of input without a header |
| 1,015,933, from 960000 | 0 | |
| 1,016,660, from 970000 | 1 | PostgreSQL overflows on day 332 of the year 74400405 |
| 1,030,923, from 980000, with damaged binary parameters | 0 | |
| 1,030,099, from 990000 | 0 | |

## Date and time input

Nearly every million found one more malformed date, and each was fixed by one more rule. The cause was
structural: our parser decoded as it read, where PostgreSQL first splits the whole text into tokens, and
reads an interval's tokens backward. So the input was rewritten in two passes, and the generator, which had
avoided damaged dates, now makes them on purpose (`datetime_texts.py`). Mismatches in 150,000 such texts:

| Parser | Mismatches | Causes |
|---|---|---|
| One pass | 10,525 | 14 of them were accepted by both servers with different values |
| Two passes | 23 | A summer-time abbreviation before a date; units match on ten letters; `epoch` before `T` |
| After those fixes, two new seeds | 2, and 0 | Text that starts with `P` and overflows in the other formats |

## What the generator had left out

Two millions in a row then passed, which only showed the generator's limits. `to_timestamp`, for example,
had been given nothing but the output of `to_char`. Each new generator found differences in its first run:

| Generator | Statements | Mismatches | Causes |
|---|---|---|---|
| `to_date` and `to_timestamp` of text that follows its format roughly | 60,000 | 12,614 | Skipping of separators, repeated fields, the day of the year; 583 had different values |
| Tokens for input syntax, formats and patterns | 30,000 | 539 | `to_char` fields of intervals; `TM`; base64 after padding; hexadecimal floats, now 0A000 |
| Aggregates, frames, modifiers and JSON paths over typed values | 25,000 | 261 | **Wrong rows** in a `RANGE` frame over `time` with an offset in days; `percentile_cont` of intervals |
| `COPY` with random options and data | 9,000 | 21 | An end marker with another line ending **dropped the rest of the input**; a trailing backslash |
| Damaged binary parameters | about 6,000 | 436 | SQLSTATEs of array headers; an element OID from another database |

After the fixes each ran at least as many statements on new seeds without a mismatch.
`ALTER TYPE` of all types, and settings such as `extra_float_digits` still have no generator.

A stricter parser can reject a literal in a definition that an earlier version stored. Reading such a table
failed while it had such an index, and a generated column could not be dropped. Both work now. Keeping the
old parser for stored text would have doubled the code.

## Shared plans

An `interval day` column stored `'90'` as zero through its default, and also through a shared plan of
simple queries. The first fix kept such statements out of shared plans. Now a plan records the type as which a
literal in each parameter's position is read, and one function decides that for literals, defaults and plans.

The generator had sent every statement through the extended protocol, and so never reached a shared plan.
A tenth of the table steps now send one shape three times as simple queries, with different constants.

## The exceptions of the comparison

Two were wider than their reasons:

| Exception | It accepted | Now |
|---|---|---|
| PostgreSQL finds a pattern too complex, or cannot run a `FULL JOIN` | Any outcome of Quorate, even an internal error, any number of times | Only a successful statement, after 2201B or 0A000, in under 0.1% of the test's statements. Its rows have no oracle |
| A slice keeps its source's has-NULL flag | No binary comparison or round trip of any expression with a subscript or `trim_array` | Only that flag of an array result is recomputed from PostgreSQL's own elements. Ours must equal it |

## What the generator finds

No run found wrong rows from a join, index scan or grouping. Almost everything was in text
input. A hand-picked list of edge cases then found six regular-expression differences in its first run,
none of which the generator's small pattern grammar could produce.

## What the generator avoids, and why

| Case | Reason |
|---|---|
| The type modifier of `CASE` and `COALESCE` over constants | PostgreSQL describes the result after folding it to one branch |
| `width_bucket` with 2^31 - 1 buckets | PostgreSQL wraps to a negative number |
| `right(text, -2147483648)`, on servers before 15.20 | 15.18 overflows and returns the whole text |
| Dates after the year 99999 as operands; unpaired surrogates in `json` | Documented differences of Quorate |
| A year in the millions with a day number; a damaged version of binary `jsonb` | PostgreSQL wraps around, and reports an internal error |
| `HEADER match` in `COPY TO` | With a second mistake in the options, the servers report different ones |

This list also held a percentile above 1, the only case with a wrong value: over no rows it returned NULL
instead of 22003. It is fixed, and generated now. In the other cases Quorate raises an error, is right where
PostgreSQL overflows, or describes a column without its modifier.

## A run of 300 seeds

`differential.py --first-seed 980000 --seed-count 300`. That run has 1,030,923 statements, and passed at the first attempt against PostgreSQL 15.20:

| Outcome | Statements |
|---|---|
| Same result | 805,424 |
| Same SQLSTATE | 219,822 |
| Quorate refuses with 0A000 | 5,380 |
| Both fail a statement in which several rows can fail, with different SQLSTATEs | 254 |
| 42883 instead of 42725 | 42 |
| PostgreSQL refuses a statement that Quorate runs | 1 |
| Mismatch | 0 |

Every new generator has so far found differences in its first run.
