# A log record hid a statement from validation

**Found by.** An independent promise run (a model) with `--feed` and changes of the sequencer. No release had the bug.

**Symptom.** After a change of the sequencer, a `READ COMMITTED` block that wrote a published table, or called `pg_notify` in a write, overwrote other commits: 112 lost updates in 15 s.

**Cause.** `validate_statements` skips a statement that was rolled back, and recognized one by not finding its last write in the index. Log records are never in the index, so their statements all looked rolled back.

**Fix.** The test uses the statement's last put or removal. A statement without one is always validated, so a further kind of write errs towards a conflict.

**Test.** `tests/cluster/promises/test_ended_locks.py`.
