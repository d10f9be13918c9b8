# A deferred trigger ran before its row's foreign key check

**Found by.** A generator that compares routines and triggers with PostgreSQL, in 2 of 1,879 programs. One was reduced.

**Symptom.** A transaction points a child at a parent, and then deletes that parent. The child's deferred trigger inserts the parent again. PostgreSQL gives 23503, and Quorate commits rows that satisfy the key.

**Cause.** A reference that holds at its statement queues no check. The deletion queues one, but after the trigger.

**Failed attempt.** Queueing every deferred check makes the test pass, but keeps an entry for each child row until the commit, outside the memory budget. An insert of 2 million children on one node with a budget of 512 MiB, twice each on a busy host:

| | Time | Peak resident memory |
|---|---|---|
| Before | 6.3 and 8.0 s | 344 and 353 MiB |
| With the attempt | 12.0 and 12.3 s | 694 and 696 MiB |

That is too much for an error in place of a commit whose rows satisfy the key. Queueing only in statements that defer a trigger misses one that a later statement defers. The queue of deferred checks would first have to move to temporary files.

**Fix.** Nothing more is queued. A check that held can fail only if its parent is removed later, and that removal does queue a check. The write buffer knows when each child was last written, and a deferred trigger now records the position of its event. So before a trigger fires, each pending removal checks the children that were written since the previous trigger's event. PostgreSQL likewise checks only a row's last version, and none for a first update that keeps the reference. `SET CONSTRAINTS` records since when a constraint is deferred, because earlier writes were checked at once.

**Cost.** One more search of the children for each deferred removal, only in a transaction with a deferred trigger.

**Later differences.** Independent testing of 5,600 random blocks found two. An update of a child's primary key looked like an insert and gave a false 23503, so `MovedChildren` now keeps the runs of such writes. The other is a known issue: the removal of a parent without children queues no check, and so misses a later child. Queueing it has the memory cost above. Of 6,800 blocks after that change, the generator still reported 21: 18 for this reason, 2 with a missing 23503 after updates of a child that kept its reference, and 1 because a queued check reads a later version of its child.

**Test.** `tests/cluster/routines/test_deferred_event_order.py`, which compares 1,200 generated transactions with PostgreSQL.
