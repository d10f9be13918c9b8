# The SCRAM salt revealed which roles exist

**Found by.** Independent testing of the documented limits (a model).

**Symptom.** Three nodes gave three salts for a missing role, and one for an existing role.

**Cause.** The salt of a missing role derived from a key that each process drew at random.

**Fix.** The first login stores its node's key in the catalog, and every node uses that.

**Wrong guesses and failed attempts.** Deriving the key from the administrator's verifier needs no new row, but would let anyone test guesses of that password offline.

**Cost.** One cached read per login, and one catalog row (cluster version 3).

**Test.** `test_scram_salt_is_equal_on_all_nodes`.
