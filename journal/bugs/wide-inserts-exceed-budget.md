# Consecutive inserts of very wide rows exceed a small memory budget (open)

- **Found by** measuring the peaks of the memory tests, which allowed 1.25 times the budget.
- **Symptom:** with a budget of 256 MiB, inserts of 24 MiB rows without a pause peak at 280 MiB. With a pause of 1.5 s, the peak was 206 MiB. Every other memory test stayed within 94% of its budget, and now allows no excess.
- **Cause, by reading:** a statement is refused only while it runs. Its commit then copies the row for the log and the memory table, beside the flushes and merges of earlier rows.
- **Not fixed:** charging those copies in advance would refuse inserts that fit today, and could not count a merge or another node's commits.
- **Test:** `test_merges_stay_within_memory_budget[24]`, an expected failure. Another case keeps the earlier limit.
