# A comparison of plans failed after a change of the sequencer

- **Found by** the CI's ThreadSanitizer stage on an overloaded host.
- **Symptom:** `test_skewed_queries_agree_with_postgres` got 57P03 while it loaded its tables.
- **Cause:** each load is one commit of about 50,000 keys. The instrumented protocol thread needed over 500 ms for it, so the two other nodes elected another sequencer, as they must. With 14 copies of the test at once, several clusters did so, and one logged a gap of 582 ms in that thread. The old sequencer refuses statements until it has caught up.
- **Fix:** the test, which injects no fault and reads from one node, runs on a cluster of one. Its tables, seeds, queries and comparisons are unchanged.
- **Again:** under AddressSanitizer at a load average of 150, that thread was busy for over 2 s, and even the only node left the primary component. Each statement of the load is now a commit of its own, with a ninth of the keys.
- **Cost:** those commits are no longer replicated under the sanitizers. The large commits of `test_large_transactions.py` still are.
