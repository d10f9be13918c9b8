# After most clocks had been ahead, `restore --time` omitted earlier commits

- **Found by** independent testing of the operator's tools (a model), from reading.
- **Symptom:** the restore succeeded, and ended where the clocks had jumped.
- **Cause:** the log's timestamp stays ahead, so every later entry seemed to follow the target.
- **Fix:** while the timestamp is over 1 s ahead, the log records the clocks too. If the timestamp jumps over the target, and a later reading lies within that jump, `restore` fails. The log cannot tell which reading was wrong, so the error names the sequence number for each case.
- **A regression:** the first fix trusted any later, lower reading. Independent testing (a model) set the clock back for 4 s after the target, and the named entry then included later commits.
- **A second find:** independent testing of the operator's tools (a model) kept the clocks 10 s ahead for 15 s. A target after the first 10 s lay in no jump, and the restore had 52 of 104 rows. Clocks that were behind made it include later commits.
- **Second fix:** the sequencer records each step of its wall clock by over 100 ms against its monotonic clock, once the cluster's time has followed, so a step no longer looks like an idle log. `restore` fails if a step passes over the target, or if steps in opposite directions enclose it. It also fails if a later reading precedes the target, and then names the entry for either explanation.
- **Two regressions,** found by independent testing of that fix (a model). It first measured steps by the median of the clocks, which moves by a link's delay when a node leaves or joins; with round trips of 230 ms, that refused 5 of 7 targets. And it dropped the evidence of a step back once the clocks stepped ahead again, so a second correction of 0.2 s hid a lead of 10 s. No evidence is dropped now. A target that the clocks later fall behind is therefore refused too, and the test that expected a restore there expects the right sequence number instead.
- **A third find,** by independent testing of that repair (a model): a lead went unnoticed if it began at a restart, without the sequencer's clock, or after an earlier correction. Any step ahead or gap of over 2 s before the target now counts, whatever followed it. The same tester then showed the mirror case, so both directions use the same evidence on either side of the target. Each pair includes a step back, which right clocks never show.
- **Rejected:** Refusing every target before or after any single step, which would end `--time` for a whole archive after one ordinary correction.
- **Left, and why no fix is possible:** clocks that step ahead and stay there write the same archive as clocks that were behind and are corrected, and the right restore differs. So does a drift or an error from before the backup that is never corrected, or that a step corrects only after the clocks have passed the target by more than their error. Outside a step, `--time` then follows the clocks. A step is not recorded across a change of the sequencer, or if its own clock takes no part; only a lead of over 2 s then shows, or one of over 1 s that the target falls into at its end.
- **Cost:** `--time` reads the whole archive once more. During a lead, each group of batches has one more entry, and each step adds two.
- **Tests:** `test_target_behind_the_timestamp_of_the_log_names_a_sequence_number`, and `tests/cluster/expiry/test_restore_after_clock_steps.py` with expected failures for what is left.
