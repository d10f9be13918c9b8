# A block gets 40001 for an expiring row that it has undone

**Found by.** Independent testing of replication and clocks (a model).

**Symptom.** A block that inserts a row, removes it or rolls it back, and stays open past that table's `ttl`, fails at `COMMIT`.

**Cause.** The fix that refuses to acknowledge an expired row adds each written deadline to the read set, which keeps only the earliest and forgets none.

**Fix.** None yet. The earliest deadline should come from the final writes. The earlier fix stays, because it replaced an acknowledged row that nobody could see with a retryable error.

**Test.** `tests/cluster/expiry/test_undone_expiring_rows.py`, an expected failure.

**Status in release 0.5.0:** the test passes, and is no longer an expected failure. The text above is from before that.
