# `nextval` repeated values after a rolled-back `ALTER SEQUENCE`

**Found by.** Independent testing of transactions (a model).

**Symptom.** `BEGIN; ALTER SEQUENCE q INCREMENT BY -1; SELECT nextval('q'); ROLLBACK` moved the sequence back for good.

**Cause.** Reservations commit at once, and did so to the shared counter under the uncommitted definition.

**Fix.** A change that reverses the direction or adds `CYCLE` continues on a copy of the counter, which a rollback abandons. One case remains: a block that draws from a sequence, adds `CYCLE`, wraps around and rolls back. Its own reservation is newer than its snapshot, so a copy could miss another node's.

**Wrong guesses and failed attempts.** Writing the counter inside the client's transaction was rejected on paper: it conflicts with that transaction's own earlier `setval` on every attempt.

**Cost.** Such an `ALTER SEQUENCE` conflicts with a concurrent reservation.

**Test.** `test_nextval_does_not_repeat_after_rolled_back_alter_sequence` and `test_altered_sequence_continues_from_its_position`.
