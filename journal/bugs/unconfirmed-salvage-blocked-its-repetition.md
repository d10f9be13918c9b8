# A salvage that was declined or interrupted early could not be repeated

- **Found by** independent testing of the operator's tools (a model).
- **Symptom:** the same command failed with `--salvage=... is not empty`.
- **Cause:** the report precedes the confirmation, but only the record that follows it let a repetition use the directory.
- **Fix:** the directory has a marker from before its first file until that record is durable. The stores change only afterwards, so a repetition can delete a marked report.
- **Test:** `test_declined_salvage_is_repeated_with_the_same_directory`.
