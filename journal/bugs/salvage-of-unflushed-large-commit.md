# Salvage failed for a large commit whose fragments were damaged

- **Found by** independent testing of the operator's tools (a model).
- **Symptom:** after a crash, `recover --salvage` ended with `lacks the fragment`.
- **Cause:** the log's entry for such a commit only names its fragments, which the salvaged copy of the storage had lost.
- **Fix:** before the salvage applies that entry, it reads the missing blocks from the log entries that wrote them, and nothing is lost. A block that the log lacks becomes a lost range, from its first key to its last, in which every older row counts as outdated.
- **Rejected:** only the lost range. A block has no key filter, and can span whole tables between its two keys.
- **Cost:** one scan of the log for each damaged commit.
- **Test:** `tests/cluster/storage/test_salvage_after_crash.py`.
