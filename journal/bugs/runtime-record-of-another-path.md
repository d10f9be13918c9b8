# An outdated runtime record confirmed a rolled-back disk

**Found by.** Independent testing of the platform (a model).

**Symptom.** A node was once started through a symbolic link to its configuration file. It was unconfirmed without a reboot. After a rollback and a start with the first spelling, an acknowledged row was gone.

**Cause.** The default runtime directory is named after the spelling of `data_directory`, so the node had two records and updated one. A changed `runtime_directory` did the same.

**Fix.** A starting node looks through the default parents for every record of its incarnation, keeps the highest in its own directory, and removes the others. A configured directory is found through a link in the parent. That also covers the records that earlier releases have left.

**Rejected.** A canonical path, which a bind mount or a move still changes. A pointer to the last record in the data directory, which a rollback reverts and a copy shares.

**Cost.** None. A record that the node cannot read, in another container or of another user, stays out of reach; the fault model lists it.

**Test.** `test_runtime_record_follows_its_node`.
