# A node with a short log ended the upgrade's `ttl` repair for the whole cluster

- **Found by:** Independent testing of upgrades with a replaced disk (a model).
- **Symptom:** Up to 98% of a table's rows expired under a `ttl` that release 0.1 had lengthened, although two
  nodes' logs held their commits. Nothing was logged.
- **Cause:** Any node runs steps of [the pass](lengthened-ttl-without-column.md). One that had joined by snapshot
  skipped the rows or the table whose commits it lacked, and advanced the shared position.
- **Fix:** Such a step stores the latest commit that it lacked, under `01 'v'` and the table's OID, and the node
  logs the table. A node that has that commit scans the table again, also if it returns after the pass has ended.
  Each further scan requires an earlier commit, so they end.
- **Rejected:** Letting the node wait for its peers. It cannot know whether one has the commits, and any
  timeout either skips the table or delays the later ones.
- **Cost:** More scans of such a table, at most one per distinct start of a log. One small row stays for a table
  whose commits no node has, and the warning also names tables whose `ttl` never changed. Earlier releases ignore the row.
- **Tests:** `test_node_without_commits_leaves_ttl_repair_to_its_peers`,
  `test_ttl_repair_ends_and_names_table_whose_commits_no_node_has`.
