# The last node on release 0.1.0 downloaded snapshots for ever

**Found by.** The promise run with an upgrade.

**Symptom.** It rejected each snapshot as damaged, every 2 s.

**Cause.** The donor offered table files to a release that cannot read them.

**Fix.** The donor refuses, and logs once per process of the joiner that it must be upgraded.

**Cost.** None. That node still cannot catch up before its upgrade.

**Test.** `tests/cluster/upgrades/test_old_joiner.py`.
