# During an upgrade, a transaction was replayed without its COPY TO

- **Found by:** independent testing of operations (a model).
- **Symptom:** At cluster version 1, an implicit transaction with `COPY (INSERT ... RETURNING ...)
  TO STDOUT` and an update of a contended row committed only the update. With `COPY t TO STDOUT;
  DELETE FROM t`, it deleted rows that it had not exported.
- **Cause:** A request of version 1 carries only the logged queries. Statements had to opt out of
  that one by one, and utility statements did not.
- **Fix:** `restrict_repetition` lists the kinds of statement that a rerun, a replay and a request
  of version 1 may repeat. Any other kind prevents them.
- **Cost:** At cluster version 1, a transaction with a utility statement restarts on its own node.
- **Tests:** `RerunTest.ClusterOfVersionOneKeepsTheWritesOfACopy`.
