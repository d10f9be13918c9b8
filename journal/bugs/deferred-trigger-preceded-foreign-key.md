# A deferred trigger ran before its row's foreign key check (open)

**Found by.** A generator that compares routines and triggers with PostgreSQL, in 2 of 1,879 programs. One was reduced.

**Symptom.** A transaction points a child at a parent, and then deletes that parent. The child's deferred trigger inserts the parent again. PostgreSQL gives 23503, and Quorate commits rows that satisfy the key.

**Cause.** By reading, a reference that holds at its statement queues no check. The deletion queues one, but after the trigger.

**Not tried.** Queueing every deferred check, which would keep an entry for each child row until the commit.

**Test.** `tests/cluster/routines/test_deferred_event_order.py`, an expected failure.
