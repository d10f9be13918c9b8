# `archive` succeeded on an archive that could not be restored

- **Found by** independent testing of the operator's tools (a model).
- **Symptom:** after a bit had flipped in a closed segment, `archive --once` exited 0. `restore` failed there, without naming a usable target.
- **Cause:** opening a log checks only the sizes of closed segments.
- **Fix:** `archive` reads the existing entries on a second thread, and fails on damage. Both commands name the last restorable entry.
- **Cost:** each start reads the whole archived log, and `--once` waits for that. Damage that occurs while `archive` runs is found at its next start.
- **Test:** `test_archive_reports_damage_in_a_closed_segment`.
