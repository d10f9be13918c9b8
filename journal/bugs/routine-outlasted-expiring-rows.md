# A routine that outlasted expiring rows never ended

- **Found by:** Independent checking of histories (a model).
- **Symptom:** At `READ COMMITTED`, a routine queried a table with a `ttl`, and ran until one of those rows had expired. It then ran again until its timeout, or got 40001 in a block. Release 0.4.0 answered if the routine wrote nothing.
- **Cause:** All reads of a routine that may write count as those of a write, whose rows must live until the commit. A new snapshot within the statement released the rows of its queries, but not their deadlines.
- **Fix:** `write_deadlines` has the deadlines that writing or locking plans, their callees and utility statements have read. Only these outlast `refresh_within_statement`.
- **Kept:** The deadlines of the routine's last snapshot are still certified, so a short function that checks a lease and then writes commits only within that lease.
- **Tests:** `tests/cluster/expiry/test_routines_beside_expiry.py`.
