# A test wrote before its followers had stopped

**Found by.** A full run of `.ci/run`, in which `test_statement_timeout_ends_wait_for_sequence_reservation[control]` committed an insert 2 ms after SIGSTOP of both followers.

**Cause.** The test was wrong. `kill` returns once the signal is queued, and the other threads run until one has been scheduled to handle it. Ordinary load did not repeat that in 294 tries. With each node's main thread at idle priority on a busy processor, 8 of 37 inserts committed.

**Fix.** `pause_node` waits until every thread has stopped; then none of 23 committed. Both tests of that file that pause nodes use it, with the same assertions. Other files were not converted.

**Test.** `tests/cluster/resources/test_statement_interruption.py`.
