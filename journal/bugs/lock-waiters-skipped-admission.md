# Staged commits that had waited for a lock skipped admission

- **Found by** independent testing of the admission of staged commits (a model).
- **Symptom:** 60 commits of over 2 MiB that one lock released during a long flush took every node out of `synced`.
- **Cause:** a commit released its permit for the lock wait and never took another. The applier's 48 tables were wrongly assumed to absorb those.
- **Fix:** it takes a permit again, ahead of new commits, so that its turn rarely expires meanwhile.
- **Cost:** up to 25 ms more per lock wait while permits are free.
- **Test:** `test_commit_that_waited_for_a_lock_is_admitted_again`.
