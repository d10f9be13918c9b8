# A prepared parameter of a rolled-back enum was read as a later enum

- **Found by** a review of the reuse of OIDs (a model).
- **Symptom.** After the rollback of `CREATE TYPE`, a statement prepared with that type accepted the labels of the next enum.
- **Cause.** The rollback frees the OID, and the statement keeps only the OID.
- **Fix.** A session remembers the enums that it has rolled back. Replanning gives 0A000 unless the enum that now has such an OID has the same name, as after a retry. Drivers then prepare again.
- **Test.** `tests/cluster/clients/test_prepared_parameter_types.py`.
