# Rows outlive a `ttl` that release 0.1 added or shortened

- **Found by:** Independent testing of upgrades (a model).
- **Symptom:** After the upgrade such rows keep their old deadline, or none. The manual said that the
  upgrade corrects deadlines.
- **Cause:** [The upgrade's pass](tables-of-the-first-release.md) only lengthens deadlines.
- **Rejected, without code:** Shortening them. Release 0.1 told the user that existing rows keep their
  deadlines, so an upgrade would delete rows without being asked. The manual now gives the steps.
- **Test:** `test_shortened_ttl_expires_row_after_upgrade`, an expected failure.
- **Since release 0.4:** see [inherited tables](../inherited-tables.md).
