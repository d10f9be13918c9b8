# Session settings in stored values

## Problem

An index on `(x::text)` kept a dangling entry when the inserting and the deleting session had different
`extra_float_digits`. PostgreSQL calls that cast immutable, and we had copied its labels. A search for every
reader of a setting found more of the kind:

| Case | Effect |
|---|---|
| `age(timestamptz, timestamptz)` is labelled immutable and reads `TimeZone` | The same dangling entries, and duplicates in a unique index |
| Both were folded into plans, which sessions share | `SELECT pi()::text` printed the digits of whichever session planned it first |
| A quoted literal in a `DEFAULT` was stored as the session printed it | `'1.23456789'` became 1.23 with a low `extra_float_digits` |
| A `CHECK` may call stable functions | A row that one session accepted failed every update by another, and an online validation that another node took over used other settings |
| Literals of `regtype` and `regclass[]`, and `_color` as a type name, were stored unqualified | Writes failed or checked another object under another `search_path` |

## Options

| Option | Outcome |
|---|---|
| Label them stable, so that definitions are refused | Not built. It refuses schemas that PostgreSQL accepts, and existing indexes would still go wrong. |
| Store the creator's settings with each definition | Not built. It changes the descriptor format, and a dump cannot express them. |
| Evaluate definitions under the default settings | Built. |

All settings that a value can read are in one struct, and one expression node replaces the whole struct. It
wraps every definition whatever its label, so a function that is labelled wrongly in future cannot damage an
index. The label `setting_dependent` only keeps an expression out of folding, and its index out of plans:
a query follows its own session's settings, so the index may not hold its value.

## A `CHECK` follows its writer again

The defaults were right for what a table stores, and wrong for a `CHECK`, which stores nothing. With
`CHECK (day = scanned_at::date)` in `America/Chicago`, a scan at 22:00 was refused with its own day and
stored with the next one. PostgreSQL does the reverse. `CheckCondition` now keeps the session's settings.
An `IMMUTABLE` function in a `CHECK` still has its fixed search path, so that dumps load.

| Question | Rejected | Chosen |
|---|---|---|
| Constraints of earlier releases | A stored flag that keeps UTC: those users keep the bug, and a dump cannot express the flag | All follow the writer, with an upgrade step |
| A mixed cluster | No gate: one `INSERT` would pass or fail by node, and a node that returns to 0.5.0 could not update the row. A gate when the plan is built: a cached plan outlives the change of version | The defaults below cluster version 6, tested for each row, but only if the condition is not immutable |
| A takeover of an online validation | UTC, which drops a correct constraint or validates a wrong one. A validation under a lock outside UTC: JDBC always sets a zone | The statement stores its `ValueSettings` beside the change's progress |
| A change of a checked column's type | PostgreSQL's rule, by which no session can rewrite rows of two zones. No test at all, which lets `USING` store anything | A row fails only if it passed before the conversion, in the same session |

A `CHECK` that calls a routine is tested after the copy, when the old rows are gone, so it keeps
PostgreSQL's rule. `verify`, `VACUUM FULL`, other rewrites and a restore evaluate no `CHECK`. A replay and
the workers of `COPY` already had the session's settings.
