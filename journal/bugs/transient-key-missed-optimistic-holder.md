# A routine's mutex missed a holder of another level

- **Found by:** Reading the code (a model), then reproduced.
- **Symptom:** Two transactions inserted one key, counted invoices, added one and deleted the key. Both committed the same number. One was `SERIALIZABLE`, and the other
  a `READ COMMITTED` statement that first needed the key in its third run.
- **Cause:** The first takes no lock and leaves no row version. Only a statement's first two requests assumed such a holder, since generated keys are new in every run.
- **Fix:** After any other grant, a statement with reads under its locks searches the log since its snapshot for a removal of a key that it has written. A staged commit over such a key, or a missing part of the log, counts too.
- **Wrong guess:** The first reproduction paused the third run with an advisory lock in a handler's block, and did not fail.
- **Test:** `test_transient_key_excludes_optimistic_holder_in_third_run`.
