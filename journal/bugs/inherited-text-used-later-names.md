# The upgrade changed or invalidated stored definitions

- **Found by** independent testing of upgrades and of suspected failures (models).
- **Symptom.** After an upgrade from 0.3.0, a generated column with `get_bit('1100', day)` stored other values, `trunc('1.5')` got 42725, and a user's enum `citext` compared as text. A `regtype` constant of 0.1.0 got 42704. An index over `pg_size_pretty(numeric)` missed rows. Correct views with join aliases got 42P17, and correct `regclass` constants 42P09.
- **Cause.** The text was resolved against the current functions and types. The repairs for 0.1.0 and 0.2.0 refused whatever resembled a damaged definition, even in clusters that those releases never ran.
- **Fix.** The registry keeps the subset that 0.3.0 had, and stored text sees only that. `schema.citext` means the built-in type only if the schema has no such type. Text for 0.3.0 rounds the argument of `pg_size_pretty`, as that release did, and an index that 0.4.0 converted is verified. Constants of `regclass`, `regtype` and their arrays share one search of all schemas. A definition that is consistent with everything stored about it keeps the meaning that it had before the upgrade.
- **Rejected.** Resolving again the text that 0.4.0 marked as invalid: renames since then have not edited it, so it could name other columns. It keeps its error, which names it. A `get_bit` that 0.4.0 converted is stored like one that was meant for a `bit` string.
- **Cost.** A view that 0.2.0 damaged [undetectably](ambiguous-definitions-of-earlier-releases.md) returns the shifted column, as it did on that release, instead of 42P17. The log names it.
- **Tests.** `tests/cluster/upgrades/test_names_in_inherited_definitions.py`, `test_shifted_join_aliases.py`.
