# During an upgrade, any schema change aborted all open writes

- **Found by:** The promises run with `--upgrade-from` release 0.1.0 (a model).
- **Symptom:** At cluster version 1, a block that wrote one table got 40001 after a change of another.
- **Cause:** The fix in `shadowed-table-during-upgrade.md` certified the catalog's header for each
  failed look-up of a name. The default `search_path` makes one, for `"$user"`, in almost every statement.
- **Fix:** The header is only a substitute there. After a conflict on it, the origin lists the names that
  the two catalogs differ in, and submits again unless the transaction has certified one of their keys.
- **Rejected:** Certifying the descriptors of new OIDs misses a rename. Ignoring missing schemas misses
  `CREATE SCHEMA`.
- **Cost:** At cluster version 1, one more round trip and a pass over the catalog's names for each
  commit that overlaps a schema change.
- **Tests:** `tests/cluster/upgrades/test_retries_during_upgrade.py`.
