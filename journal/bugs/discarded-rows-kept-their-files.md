# A failed large `COPY` kept its files for a minute

- **Found by:** Independent testing of tables (a model).
- **Symptom:** The manual promises the space back within seconds. A quiet node kept 3 GB for 60 s, and did so after `DROP` and `TRUNCATE` too.
- **Cause:** Only a flush removes the files of a discarded range, and none was due before `max_flush_interval`.
- **Fix:** A discard makes the next flush due within 5 s. A failed `COPY` of 1.1 GB then lost its files after 5.3 s (one run).
- **Rejected:** Flushing at once, which would write one small file for each dropped temporary table.
- **Test:** `test_discarded_table_frees_its_files`.
