# Lock waits and other connections hung on a node with a stalled disk

**Found by.** Independent testing with recorded histories (a model).

**Symptom.** A statement that waited for a lock never returned, and one sort that spilled blocked every connection of its thread.

**Cause.** A lock's grant arrives through the log, and only `non_primary` ended the wait. Temporary files were written on the event loop.

**Fix.** Two seconds of `catching_up` end the lock waits, as they end the commits. Temporary files are created, written and closed on the reader pool.

**Cost.** One thread switch per 64 KiB that a query spills.

**Test.** `tests/cluster/clients/test_answered_requests.py`.
