# `nextval` repeated values after a rolled-back `ALTER SEQUENCE`

**Found by.** Independent testing of transactions (a model).

**Symptom.** `BEGIN; ALTER SEQUENCE q INCREMENT BY -1; SELECT nextval('q'); ROLLBACK` moved the sequence back for good.

**Cause.** Reservations commit at once, and did so to the shared counter under the uncommitted definition.

**Fix.** A change that reverses the direction, or alters a cycle, continues on a copy of the counter, which a rollback abandons. The copy is certified against concurrent reservations; see `cyclic-sequence-repeated-values.md`.

**Wrong guesses and failed attempts.** Writing the counter inside the client's transaction was rejected on paper: it conflicts with that transaction's own earlier `setval` on every attempt. The first fix missed sequences that were already cyclic or already used, and two changes in one transaction conflicted with each other; independent testing of that change (a model) found both (`test_sequence_changes.py`).

**Cost.** Such an `ALTER SEQUENCE` conflicts with a concurrent reservation.

**Test.** `test_nextval_does_not_repeat_after_rolled_back_alter_sequence` and `test_altered_sequence_continues_from_its_position`.
