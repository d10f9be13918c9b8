# With two clocks, `restore --time` included commits from up to 1 s after its target

- **Found by** independent testing of the operator's tools (a model).
- **Symptom:** with one of two clocks 0.9 s slow, a `DELETE` from 0.5 s after the target was restored.
- **Cause:** the log recorded the later clock only beyond a difference of 1 s.
- **Fix:** it does so beyond 1 ms. If an entry's two readings enclose the target, `restore` ends before that entry and says so. If they are over 100 ms apart, it fails and names the sequence number.
- **A regression:** the first fix refused at any difference. Independent testing (a model) showed that clocks 3 ms apart then failed 16 of 20 targets under a light load.
- **Rejected:** ending before that entry at any difference, which omits many earlier commits if the faster clock is the wrong one. A limit of zero, at which the noise of the estimates would refuse targets although the clocks agree.
- **Cost:** with an even number of clocks whose medians differ by over 1 ms, each group of batches has one more entry, and a restore can end up to 100 ms before its target by the slower clock.
- **Test:** `tests/cluster/expiry/test_restore_between_clocks.py`.
