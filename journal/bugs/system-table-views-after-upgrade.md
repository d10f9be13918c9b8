# Views over system tables crashed or failed after the upgrade from 0.1

- **Found by** independent testing of upgrades (a model).
- **Symptom.** A view with `*` over `information_schema.columns`, `pg_tables` or `pg_stat_activity`, created by release 0.1, crashed each upgraded node that read it, or failed with 42846.
- **Cause.** System tables are numbered in list order, and the next release inserted three. A view's stored column count then applied to another table. That release also inserted three columns in the middle of the two session tables.
- **Fix.** The stored count no longer applies to system tables. The three inserted columns are hidden from a view whose dependency has the OID and count of 0.1. While a node of 0.1 may be in the cluster, a new view stores no dependency on a system table, whose OID could abort that node.
- **Left.** A `regclass` constant of a renumbered system view that 0.1 stored names another one. Nothing in the stored text tells the two numberings apart.
- **Test.** `test_views_over_system_tables_survive_upgrade`.
