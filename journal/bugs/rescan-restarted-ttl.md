# The upgrade's rescan restarted the `ttl` of corrected rows

- **Found by** independent testing of [the rescan](short-log-ended-ttl-repair.md) (a model). No release has the bug.
- **Symptom:** after an `ALTER TABLE` between the first scan and the rescan, 99,500 of 100,001 rows were returned at an age of 27 s under a `ttl` of 9 s.
- **Cause:** a scan corrects the rows that precede the table's last change. A row that the first scan had corrected then counted from that scan's commit.
- **Fix:** a rescan visits only the rows up to the latest commit that the previous scan lacked, unless the table has been rewritten since.
- **Test:** `test_rescan_after_schema_change_keeps_corrected_deadlines`.
