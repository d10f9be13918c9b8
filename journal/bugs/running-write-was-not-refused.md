# A running write was not refused after the loss of the quorum

**Found by.** Independent testing with recorded histories (a model).

**Symptom.** A `COPY` or a long `INSERT` accepted rows until its commit.

**Cause.** The node's state was read only at the start of the statement.

**Fix.** Every written row checks it. A statement that writes nothing more for a long time still fails only at its next row or its commit.

**Cost.** One clock reading per written key.

**Test.** `tests/cluster/clients/test_answered_requests.py`.
