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
