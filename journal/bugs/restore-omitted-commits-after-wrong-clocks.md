# After most clocks had been ahead, `restore --time` omitted earlier commits

- **Found by** independent testing of the operator's tools (a model), from reading.
- **Symptom:** the restore succeeded, and ended where the clocks had jumped.
- **Cause:** the log's timestamp stays ahead, so every later entry seemed to follow the target.
- **Fix:** while the timestamp is over 1 s ahead, the log records the clocks too. If such a reading precedes the timestamp of the first excluded entry, `restore` fails, and names the last entry that the clocks place before the target.
- **Left:** an archive that ends before the clocks were corrected has no evidence of that, and a lead of under 1 s cannot be told from the jitter of the estimates.
- **Cost:** `--time` reads the whole archive once more. During a lead, each group of batches has one more entry.
- **Test:** `test_target_behind_the_timestamp_of_the_log_names_a_sequence_number`.
