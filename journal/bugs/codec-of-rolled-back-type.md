# A driver encoded a composite value by the fields of a rolled-back type

**Found by.** Independent testing of clients (a model).

**Symptom.** asyncpg stored `{width: 1, height: 200}` with the fields exchanged.

**Cause.** A rollback frees its OIDs, and drivers cache codecs by OID.

**Fix.** Once a client has received the OID of an uncommitted composite type, its node never allocates that OID again. Another node may. The session remembers the fields, and refuses to describe a different type under that OID.

**Rejected.** A residue class of OIDs for each node would exhaust them several times sooner under temporary tables. A commit that burns the OIDs comes too late when a concurrent change has already taken them.

**Cost.** In the case of two nodes, 0A000 until the client reconnects.

**Test.** `tests/cluster/clients/test_encoded_values.py`.
