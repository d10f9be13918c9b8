# Consecutive inserts of very wide rows exceed a small memory budget

- **Found by** measuring the peaks of the memory tests, which allowed 1.25 times the budget.
- **Symptom:** with a budget of 256 MiB, inserts of 24 MiB rows without a pause peak at 280 MiB. With a pause of 1.5 s, the peak was 206 MiB. Every other memory test stayed within 94% of its budget, and now allows no excess.
- **Cause, from a trace of allocations:** up to six copies of 24 MiB exist at once: two of the statement or its commit, one of the flush, two of merges and one of the hidden-row sampler. Only those of the statement are charged. Recent tables took up to 90 MiB, and so did freed pages between two purges.
- **Failed attempts:** returning free extents of 1 MiB to the kernel at once, and reserving the buffer of a staged block, gave peaks of 259 to 279 MiB. Keeping recent tables small for 10 s after a shortage as well gave 242 to 261 MiB. Neither was kept: they cost speed at every small budget, and bound nothing.
- **Second attempt:** a mutex let only one merge or the sampler hold a wide block at a time. Peaks were 268 to 290 MiB, against 276 to 287 without it. With the earlier attempts added they were 248 to 281 MiB, and with the flush under that mutex too, 243 to 267 MiB (four to six runs each, on a busy machine). It was not kept.
- **Not fixed:** a shared limit on the background threads' wide buffers is not enough. What remains untried is to make a wide statement wait for memory. Charging those copies in advance would refuse inserts that fit today, and could not count a merge or another node's commits.
- **Test:** `test_merges_stay_within_memory_budget[24]`, an expected failure. Another case keeps the earlier limit.

**Status in release 0.5.0:** the test passes, and is no longer an expected failure. The text above is from before that.
