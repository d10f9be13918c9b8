# State of a rolled-back migration was taken for later objects

- **Found by** independent testing of schema changes and of transactions (models).
- **Symptom:** after a rollback on one node and a migration through another, the first node did not know the table of an index. `pg_dump` omitted it, and `DROP COLUMN` kept it, which corrupted the table on all nodes. `COMMIT` crashed after a deferred foreign key had been rolled back to a savepoint. `currval` of a new sequence returned the value of a rolled-back one.
- **Cause:** a rollback frees its OIDs. The loader derived a catalog from a cached uncommitted one, one descriptor at a time, so removing an aborted table erased the entry of the index that now had its OID. Deferred checks and `currval` values outlived the rollback.
- **Fix:** the loader removes every differing descriptor before it adds any. A rollback to a savepoint drops the deferred checks of the undone writes, and a check that passed before a schema change of its table is not run again unless a rollback returns before it. Every rollback forgets the sequence values of the OIDs that it frees.
- **Rejected:** never reusing an OID needs a commit for every allocation, since another node can allocate it.
- **Left:** a prepared statement keeps the parameter OID of a rolled-back enum, and then reads its parameter as whichever enum has that OID. Refusing it would break a client that retries such a migration with cached statements.
- **Cost:** a node that compares all descriptors reads the changed ones twice.
- **Tests:** `SchemaTest.RolledBackCatalogLeavesNoTraceInTheNext`, `RolledBackSequenceHasNoCurrentValue`, `DeferredChecksFollowSavepointsAndSchemaChanges`.
