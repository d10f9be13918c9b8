# A long round trip capped a catch-up at 1 MB/s

**Found by.** Independent review of the fix for slow links (a model).

**Symptom.** Over a round trip of 170 ms or more, a restarted node never synced under 5 MB/s of writes.

**Cause.** The new limit on the size of replies took the three round trips between fetches for a slow link, so the size never grew.

**Fix.** It subtracts them. Tolerating twice the delay as well brought duplicates back at 10 Mbit/s.

**Cost.** None.

**Test.** `tests/cluster/replication/test_catch_up_links.py`.
