# A parameter that was cast to a domain was truncated

**Found by.** Independent testing of clients (a model).

**Symptom.** `$1::code` stored `TV12345` as `TV123`, and so did the literal `'{TV12345}'::code[]`. A domain over `interval year` read `5` as seconds.

**Cause.** The value was read as the base type without its modifier, and an explicit cast followed.

**Fix.** Such a value is read with the modifier. A literal of the domain itself is still truncated, as in PostgreSQL: its template fails to read it, and the text is then parsed.

**Test.** `tests/cluster/clients/test_encoded_values.py`.
