# Leads about transactions that needed no change

Each came from independent testing (a model) without a reproduction, and was then run on real nodes.

| Lead | Result |
|---|---|
| A `FOR UPDATE` cursor does not certify an empty range at the weaker levels | `COMMIT` gets 40001 at both |
| `setval`, or its bounds error, depends on a stale read, also with `quorate.replay_transactions` | 40001, and the sequence is unchanged |
| A cancelled staged commit is partly applied | 7 delays: 57014 and no row, or success and all rows, on three nodes. The removal of its fragments was checked only by reading |
| `pg_terminate_backend` during a commit | 7 delays: each commit was acknowledged and complete |
| `ON CONFLICT DO NOTHING` gets 23505 from a pending key's mirror | Fixed earlier: `test_pending_indexes.py` |
| A `COPY` gets 40001 without a conflict | Four loads of 100,000 rows, between keys that three nodes kept updating, all committed |
| A `ttl` change through a node of release 0.1.0 leaves rows visible | It does: that release keeps their deadlines. See `tables-of-the-first-release.md` |
| Stored literals change their meaning at the upgrade | Not run again: release 0.1.0 as tagged already has the current parser |

These differences from PostgreSQL 15 showed as the manual describes them: the order of conditions;
an error in a constant subquery that is never reached; equal `nextval` calls in a sorted select list;
22008 for a date after 294276 against a timestamp; unpaired surrogates in `json`; `last_value`; and 0A000 for
back-references and a constant `ROLLUP` key.
