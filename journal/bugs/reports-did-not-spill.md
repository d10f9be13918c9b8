# Ordinary reports failed with 53200 instead of spilling

- **Found by** independent testing of SQL (a model).
- **Symptom.** Over a few million rows, `count(DISTINCT ...)` or `string_agg` in thousands of groups, a median, `row_number()` and a `GROUP BY` with millions of groups ran out of statement memory.
- **Cause.** Only new groups were diverted to the sort, so existing states kept growing. Percentiles copied every value, windows kept 8 bytes per peer group in memory, and a sort merged any number of runs at once.
- **Fix.** Once memory is short, growing states are suspended, and resume when their remaining rows come out of the stable sort. A percentile keeps only the rows that it selects. Peer groups use a `SpillableArray`. A sort merges at most 128 runs per pass.
- **Wrong guess.** The first fix suspended no state among 8 groups or fewer, although only those with a sorter spill by themselves. Independent testing (a model) showed it with `string_agg`.
- **Cost.** An extra merge pass needs a second temporary file of the same size.
- **Test.** `tests/cluster/resources/test_query_spilling.py`.
