# During an upgrade from 0.1.0, a retried block could lose every time

- **Found by:** Independent testing of upgrades (a model).
- **Symptom:** At cluster version 1, a block of 50 ms beside short writers of its row got 40001 at each of 100 attempts.
- **Cause:** Implicit locks need cluster version 2. They replaced the reservations of release 0.1.0, which
  an upgraded node neither ordered nor obeyed.
- **Fix:** At cluster version 1, an upgraded node orders and obeys that release's reservation markers.
- **Cost:** Until the version rises, a commit can wait up to 3 s for one reservation, as in release 0.1.0.
- **Test:** `tests/cluster/upgrades/test_retries_during_upgrade.py`.
