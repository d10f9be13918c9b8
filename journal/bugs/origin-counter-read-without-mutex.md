# The origin read a counter without its mutex

- **Found by:** CI's ThreadSanitizer stage, once, in `test_a_paused_sequencer_is_replaced_and_answers_nothing_stale`.
- **Symptom:** A data race between `Origin::abandon_submissions` on the protocol thread and `Origin::complete_submissions` on the apply thread.
- **Cause:** The number of sent submissions was computed from `first_counter_` before the mutex was taken. If the applier completed some in between, the number was too high, and a submission that was never sent ended with an unknown outcome instead of a refusal. The opposite error was impossible, because the counter only grows.
- **Fix:** `take_pending()` returns the number together with the submissions, under the mutex.
- **Test:** `OriginTest.AbandonsOnlyTheSubmissionsThatTheApplierHasNotCompleted`. Without the fix, ThreadSanitizer failed it in 5 of 5 runs.
- **Elsewhere:** A script listed each member that is used both with and without a lock, in every file with a mutex. Those uses, and the hand-overs between threads in replication, the log, storage, the transport and the server's shutdown, were read. None was another race.
