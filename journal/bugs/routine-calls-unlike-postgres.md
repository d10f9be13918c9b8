# Five defects of routine calls

Found by independent testing of isolation, routines, guards and field cases (models). The tests are in
`tests/cluster/locks/test_routines_beside_writers.py` and `tests/cluster/routines/test_routine_arguments_and_timeouts.py`.

| Symptom | Cause | Fix |
|---|---|---|
| `SELECT INTO ... FOR UPDATE SKIP LOCKED`, or a scalar SQL function, locked a whole queue | A locking plan ran to its end | It stops at the number of rows that the routine reads |
| A call reported success, and then its lock's error, which a pipeline took for the next statement's | The frame locked a routine's writes after `CommandComplete` | The error replaces that message, or `PortalSuspended` |
| A routine's `SET statement_timeout` replaced its caller's | Each check read the setting | The timeout is read when it starts |
| A procedure's part after `COMMIT` got 40001 for an error on stale rows | The connection validated the error, and has no restart point there | The part's own loop validates it |
| A record's field could not be an `OUT` argument | Only a plain parameter was recognized | So is a selection of its field |
