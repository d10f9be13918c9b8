# A standard body of release 0.4.0 counted later columns (partly open)

- **Found by** independent testing of upgrades (a model).
- **Symptom:** after `ADD COLUMN`, `(ROW(t.*, 3, 4)).f2` returned the new column, and a join's alias list named other columns.
- **Cause:** release 0.4.0 recorded only the columns that a body reads, so those two forms counted all current ones.
- **Fix:** when a relation gains a column, each such routine that uses it records the former number of columns, once. Both forms count only those. Recording at the upgrade instead would rewrite every routine, and abort its callers, for a rare case.
- **Found later**, by independent testing of upgrades (a model): `(p).*`, and the `*` of an aliased join, counted only the referenced columns in such a `ROW`, so the upgrade alone moved its fields. They now share the list of counted columns.
- **Left:** in `ROW((f()).*, ...)`, a later column still counts if the body does not otherwise use the function's row type, as on 0.4.0.
- **Cost:** a tagged field of the routine, written from the rules of cluster version 5 on. That `ADD COLUMN` also aborts the open writers that have called the routine.
- **No fix is possible** for a column that was added before. Take `parcels (id)` and the body `SELECT (ROW(p.*, 3, 4, 5)).f3 FROM parcels p`. Created before `ADD fee int` it means 4, and created after it 3. In both histories 0.4.0 stores the same text, a reference to the table and none to a column, since the selected field is a constant. A column takes no OID and has no version, so both allocate the same identifiers, and the table's descriptors are equal. The commits of the two descriptors do not order the events, because a `GRANT` or `COMMENT` writes either again. The upgrade therefore gives both one meaning. It keeps the one that both had on 0.4.0, and refusing the form would break the correct one.
- **Tests:** `test_column_added_after_upgrade_moves_no_counted_field`, and the expected failure `test_column_added_before_upgrade_moves_no_counted_field`.
