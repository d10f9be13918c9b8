# During an upgrade, a write went into a shadowed table

**Found by.** Independent testing of recovery (a model).

**Symptom.** An upgraded node resolved a name to `public.t` after a node of release 0.1.0 had acknowledged `app.t`.

**Cause.** It certified a name key that the old release never writes.

**Fix.** At cluster version 1, a failed look-up also certifies the catalog's header.

**Cost.** See `schema-change-aborted-writes-during-upgrade.md`.

**Test.** `tests/cluster/upgrades/test_mixed_release_names.py`.
