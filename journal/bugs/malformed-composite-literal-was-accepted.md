# A malformed composite literal was accepted if no row used it

- **Found by** a generator of random schema changes, against PostgreSQL 15 (written by a model).
- **Symptom:** `UPDATE t SET c = '{2}' WHERE ...` succeeded for a composite `c` if no row matched. PostgreSQL gives 22P02. No wrong value was stored.
- **Cause:** such a literal is read in each execution, because its fields may depend on the session, and their domains may call functions.
- **Fix:** analysis also reads it once, without the domains' checks, and discards the value. Stored text is exempt, so that a literal which an earlier release has left invalid fails only where it is used.
- **Left:** a field that violates its domain still fails only when it is evaluated.
- **Cost:** planning reads the literal once more.
- **Test:** `tests/cluster/schema/test_composite_literals.py`.
