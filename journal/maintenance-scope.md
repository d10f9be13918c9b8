# One restricted mode for maintenance

## Problem

Stored expressions ran in five environments: a session, a session whose transaction an online step had exchanged, a worker, a takeover with an emulated session, and `verify` or salvage without one. They differed in the role, the search path, the available functions and what a routine could change. Independent testing turned these differences into wrong index entries, a superuser for any table's owner, and two crashes.

## Options

| Option | Result |
|---|---|
| Flags on the session that refuse each effect | Rejected. Every function that reaches the session needs its own test, and a new one is allowed by default. |
| An emulated session for every worker | Rejected. Its context is not the worker's, so `current_user` and `SET` clauses act on the wrong one, and salvage has no engine. |
| Exchange the `EvaluationContext` and the `RoutineRunner` | Chosen. The new context has only the catalog, the clocks and the limits, so nothing reaches the session, and a session and its workers run the same code. |

## Design

- `MaintenanceScope` swaps the role, the search path, the evaluation context and the runner. A context without a session refuses every routine outside such a scope.
- `SettingsHost` holds the rules for a call's settings and search path, for writers and maintenance alike. Writers' results did not change.
- A `SessionImage` gives workers their session's settings. Without one, an unassigned custom setting is an error rather than NULL, because the writers may have had it.
- A role that lacks the owner's privileges can still cause a rewrite, by a cascade. Its session is not inherited.
- An error that depends on the environment has `bypasses_handlers`. It stays an `SqlError`, so code that only tries something, such as constant folding, still catches it.
- Cursors are local to one outermost call. Refusing them was simpler, but would have refused indexes that small tables accept today.
- The statement's own expression, such as that of `USING`, runs outside the scope, with the statement's role.
- Work without a client has a leaky bucket of 10 s that drains by 100 ms per call. A limit per call lets a table of many slow rows occupy `verify` for days, and a limit per table fails large ones. An interval between two checks counts as at most 1 s, so a paused process loses nothing.

## Cost

- A `CHECK` whose function writes, or that the table's owner may not execute, can no longer be validated. A function that calls `set_config` can no longer be indexed over existing rows.
- An index over a user's function has default estimates.
