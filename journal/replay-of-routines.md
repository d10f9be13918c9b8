# Replay of routines and triggers

## Problem

A transaction that ran a routine was never replayed, because user code could run for any time. On a hot row,
even a trigger that only returns `NEW` therefore held a lock across the wide-area network for each commit.
Replays have since gained time slices and a limit of 25 ms of processor time.

## Invariant

A replayed statement has the effect and the result of running it once, at its commit. A replay replaces only
the first run's writes and rows, so neither run may have any other effect.

## Options

| Option | Result |
|---|---|
| Classify a routine by its text | Rejected. Dynamic SQL, callees and the triggers of the tables that it writes are known only at run time, and one rare branch would exclude every call |
| Decide by the first run's effects alone | Rejected. A replay sees other rows, and can take another branch |
| Test at each effect, in both runs | Chosen. `require_origin` records `Effect::origin_dependency` in a first run, and declines a replay |
| Return a replay's notices to the origin | Not built. The first run's notices may have reached the client already |
| Let a replay handle errors | Not built. It needs savepoints there, and a way to tell a decline, a lack of memory or an exhausted budget from the user's error. A replay now enters no handler |

## Design

- The list is explicit in three places. `can_replay_statement` lists the effects of a statement, and both runs are tested against it. `ReplayHost` declines every service of a session, and a replay has none to look up. Only `search_path` and `TimeZone` are permitted in `SET` clauses.
- A volatile routine was about to be recorded like `random()`, so that the replay would have returned its first result and skipped its writes. Routines bypass the record, and the built-in calls within them use it.
- A routine outside a recorded query has no such record, so deferred triggers, `CALL` and `DO` stay on the origin.
- A replay lacks the timing of `SET CONSTRAINTS`, so it fires no deferrable trigger. The first version declined routines only after `IMMEDIATE`. Independent testing then made a replay fire a `DEFERRED` trigger early, which let an invalid block commit.
- A recorded volatile result belongs to a role. Without that, a replay's other branch got the `nextval` that a definer had drawn, without the privilege. Referential actions had the same flaw.
- A replay is never read-only, so a routine of a read-only statement stays on the origin.

## Measurements

Three nodes on the emulated network, 120 `pgbench` clients on one row, 5 s, three alternate runs, on a machine
with a load of about 100. The counter equalled the acknowledged commits in each run.

| Commits per second | 0.5.0 | With this change |
|---|---|---|
| `UPDATE counters SET n = n + 1` | 5,182 to 5,992 | 6,379 to 6,405 |
| The same with an empty `BEFORE` trigger | 61 to 68 | 6,359 to 6,619 |
| The same in a PL/pgSQL function | 65 to 67 | 6,252 to 6,483 |

The clients' round trips limit the right column, so it is not the sequencer's capacity. The main job with a
trigger was not measured.

## Removed rules

`test_replayed_routines.py` had 43 cases.

| Rule removed | Cases that fail |
|---|---|
| The first run records no dependency | 7 |
| `require_origin` and the final list of effects decline no replay | 2. The host and the record of volatile calls decline the others |
| The tests of a read-only statement and of the cluster version | 1. The sequencer also tests the request's version |

## Open

- No model or simulator covers these rules.
- One thread runs all replays. On loopback, independent testing measured a 5 ms trigger on 24 hot rows at 65 to 133 commits per second, instead of 380 without replays. A call of over 1,000 instructions now stays on its origin. A limit in time would also cover one slow query, which remains a known issue, but would give a block 40001 whenever its node is busy.
- A replay has no memory account. It declines a value above 4 MiB.
