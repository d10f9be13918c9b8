# A cached plan missed rows of an index over a zone column

- **Found by** independent testing of the stored zone rules (a model).
- **Symptom.** A node with other `tzdata` missed rows through a plan that it had made before the zone's first use.
- **Cause.** Only planning compared the index's rules with the host's, and a row that stores new rules changes no catalog version.
- **Fix.** Such an index is among the plan's assumptions, which each execution checks and certifies like its scans. A plan whose assumptions are not checked does not use the index.
- **Cost.** One scan of the index's zones per execution. A cursor, the query of a utility statement and a statement of over 16 KiB do not use the index. A writer that reads through it conflicts with the first writer of a zone.
- **Test.** `tests/cluster/queries/test_cached_zone_plans.py`.
