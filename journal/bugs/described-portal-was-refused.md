# An abandoned description refused a query whose portal was described

- **Found by:** A review of the earlier fixes (a model).
- **Symptom:** A client described an unnamed query without running it, as Npgsql does for `SchemaOnly`. After a
  type change, its next execution with binary results got 0A000, although it had asked for the portal's types.
- **Cause:** Bind refused every [expired description](unnamed-description-outlived-transaction.md) with another format.
- **Fix:** If only results differ, Execute refuses the portal, unless the client has described it.
- **Cost:** None.
- **Tests:** `test_described_portal_has_changed_result_type`. `test_second_parse_reports_changed_result_type` now
  sends the messages of asyncpg itself, because libpq always describes the portal. Npgsql was not run.
