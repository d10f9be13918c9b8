# A replay differed from what its client was told

- **Found by:** Independent testing of certification and replays (a model).
- **Test:** `tests/cluster/transactions/test_replay_equivalence.py`.

| Symptom | Cause | Fix |
|---|---|---|
| A statement stored the sequencer's site for `is_local` | Only the schema `quorate` declined a replay, not its copies in `pg_catalog` | Both decline |
| A suspended `RETURNING` portal returned a number that did not commit | The replay compared only the rows sent so far | A statement that leaves its portal suspended is not replayed |
| A replayed child committed under `FOR UPDATE` on its parent | The claim lists the parents of the first execution | The sequencer declines a replay that needs a row which the claim lacks |

- **Rejected, without code:** Never replaying a reference to a unique column, which slows hot rows although the parent rarely differs.
- **Cost:** Those statements run again on their node, or their block gets 40001.
