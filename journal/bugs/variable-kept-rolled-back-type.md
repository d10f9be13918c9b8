# A variable kept a rolled-back type, and its value crashed nodes

**Found by.** Independent testing of clients and privileges (a model).

**Symptom.** An `EXCEPTION` block created a composite type and put a value of it into a field of a `record` variable. After the rollback, a new enum got the same OID. Assigning a label to that field needed no conversion, and printing the record ended the node. `CREATE TABLE AS` stored such a value, which then ended every node that read it.

**Cause.** [A rollback frees its OIDs](rolled-back-oids.md), and types compare by OID. The check of a routine's values after a rollback looked only for enum labels.

**Fix.** That check also refuses a variable or field, NULL or not, whose type has an OID that the rollback freed.

**A first version** compared the type with the one that now has its OID. Independent testing (a model) let another session create an enum or a domain under that OID before `ROLLBACK`, and stored a value as that type.

**Rejected.** Reserving the OIDs on this node: another node can still allocate them.

**Cost.** Such a routine gets 55P04 even if it does not use the variable again, or has left its block.

**Test.** `tests/cluster/routines/test_variables_of_undone_types.py`.
