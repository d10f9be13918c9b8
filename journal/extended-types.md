# Addresses, bit strings, ranges, paths and arrays

## Problem

Comparison, hashing, keys and storage depend on a value's kind, not its type. A new kind touches each of them,
and every switch on kinds. Twenty-one types were missing.

## Representations

| Type | Chosen | Rejected |
|---|---|---|
| `inet`, `cidr` | A string: family, network, prefix length, address. Its byte order is PostgreSQL's order | The wire format with a kind of its own. It would keep IPv6 inline, but its keys could not be decoded |
| `bit` | Seven bits per byte, then a count that is below every such byte | One byte per bit, for its size. Eight bits and a count do not sort: the count meets the next data byte |
| Ranges | An array of five fields, which sorts correctly | A kind of its own |
| `citext` | A kind of its own, since equal values differ | |
| `jsonpath` | Its output text, parsed through a small cache per thread | A binary tree, which would be one more disk format |
| Several dimensions | Flat elements and an optional list of dimensions | Nested arrays, which would change `ANY`, `unnest` and containment |

Every range operator works on a sorted list of ranges, so one function serves elements, ranges and multiranges.

PostgreSQL prints `(a + 1).abs()` inside a filter without its parentheses. Quorate stores the text, so it prints them.

## During a rolling upgrade

A type can be refused where a column or definition is stored. Dimensions cannot, because they belong to a value of
an existing type, which reaches rows, index entries, defaults and replay requests. So no such array can be made
below version 4.

## Checks

The first run of PostgreSQL's own tests for these types found one wrong result: `(1).type()` lost its parentheses,
and its stored text then did not parse. Random comparison found the SQLSTATE of trailing bytes in a binary range.
Independent testing (a model) found that `jsonb_set` accepted a path of two dimensions, and that a union kept the
scale of the other operand's bound.

## Speed

Milliseconds for one query over a table, on one node of the test build, beside PostgreSQL 15 on a loaded machine.
At 1,000 rows, every query takes 1 to 2 ms in both. At 500,000 rows:

| Expression | Quorate | PostgreSQL |
|---|---|---|
| `inet <<` | 145 | 97 |
| `host(inet)` | 277 | 153 |
| `bit &` | 347 | 124 |
| `range &&` | 215 | 79 |
| `range_agg` | 637 | 270 |
| A subscript of two dimensions | 256 | 117 |
| `citext =` | 143 | 142 |
| `jsonb @?` | 543 | 338 |

`@?` took 1,558 ms while it parsed its path for each row.
