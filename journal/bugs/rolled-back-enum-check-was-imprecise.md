# The check for a rolled-back enum refused valid statements and could crash the node

- **Found by** independent testing of queries (a model); the crash while fixing that.
- **Symptom.** After any rolled-back `CREATE TYPE`, renaming the next enum gave its prepared statements 0A000. An enum in a rolled-back schema was taken for a later one of the same name. A large unnamed statement with such a parameter crashed the node.
- **Cause.** [The check](parameter-of-rolled-back-enum.md) identified enums and schemas by OID, which a rollback frees. It also read the plan's body, which a session drops to save memory.
- **Fix.** Each uncommitted enum has a random ID. A statement records that ID and the qualified name, and the session remembers the rolled-back IDs.
- **Cost.** A session keeps one ID for each enum that it has rolled back.
- **Tests.** `tests/cluster/clients/test_prepared_parameter_types.py`.
