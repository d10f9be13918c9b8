# After most clocks had been ahead, `restore --time` omitted earlier commits

- **Found by** independent testing of the operator's tools (a model), from reading.
- **Symptom:** the restore succeeded, and ended where the clocks had jumped.
- **Cause:** the log's timestamp stays ahead, so every later entry seemed to follow the target.
- **Fix:** while the timestamp is over 1 s ahead, the log records the clocks too. If the timestamp jumps over the target, and a later reading lies within that jump, `restore` fails. The log cannot tell which reading was wrong, so the error names the sequence number for each case.
- **A regression:** the first fix trusted any later, lower reading. Independent testing (a model) set the clock back for 4 s after the target, and the named entry then included later commits.
- **Left:** an archive that ends before the clocks were corrected has no evidence of that, and a jump of up to 2 s cannot be told from an idle log.
- **Cost:** `--time` reads the archive once more, and after such a jump to its end. During a lead, each group of batches has one more entry.
- **Test:** `test_target_behind_the_timestamp_of_the_log_names_a_sequence_number`.
