# `recover` lowered the cluster version to 1

- **Found by** independent testing of the operator's tools (a model).
- **Symptom:** one replacement host with the first release kept a recovered cluster at version 1, so its locks excluded nobody.
- **Cause:** the seed view started from the default version.
- **Fix:** it keeps the survivor's version.
- **Cost:** the cluster forms only once every host supports that version.
- **Test:** `test_recover_keeps_the_cluster_version`.
