# With two clocks, `restore --time` included commits from up to 1 s after its target

- **Found by** independent testing of the operator's tools (a model).
- **Symptom:** with one of two clocks 0.9 s slow, a `DELETE` from 0.5 s after the target was restored.
- **Cause:** the log recorded the later clock only beyond a difference of 1 s.
- **Fix:** it does so beyond 1 ms. `restore` then refuses a time that an entry's two readings enclose, and names the sequence number.
- **Rejected:** stopping before that entry without an error, which omits earlier commits if the other clock is the wrong one. A limit of zero, at which the noise of the estimates would refuse targets although the clocks agree.
- **Cost:** with an even number of clocks whose medians differ by over 1 ms, each group of batches has one more entry, and under load most targets need `--sequence-number`.
- **Test:** `tests/cluster/expiry/test_restore_between_clocks.py`.
