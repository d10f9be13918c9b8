# The memory of clients

## Problem

Only sorts, hash tables and stored rows were counted. With budgets of 512 MiB to 1 GiB, 100 idle connections held 1.8 GiB in the plans of their last statements, and prepared statements, unread results and `json_array_elements` each took a node to as much as 3.9 GiB. Several hundred functions allocate, so a charge for each symptom would not have been the last.

## Options

These were weighed by reasoning; only the last was built.

| Option | Outcome |
|---|---|
| Charge each structure explicitly | Right for what can spill, and kept there. As the only mechanism it misses whatever is added next. |
| Throw from `operator new` | Complete, but it throws inside RocksDB, in destructors and after a commit was submitted. |
| Limit the sum of what requests allocate | A 20 MB value passes through about five copies, so a fixed eighth of a small budget refuses work that fits. The count also drifts: a scan's fiber allocates cache blocks that another thread frees. |
| Refuse when the process is at its budget | A compaction would then fail innocent statements. |
| Both conditions | Built. A request is refused only when it grows, requests together hold more than a quarter of the budget, and the process is really full. |

## Design

jemalloc keeps the bytes that each thread has allocated and freed. A fiber reads the two counters when it switches, which attributes every allocation to a connection without a hook in the allocator. The sum restarts between transactions, which bounds the drift. It is compared wherever a statement checks for cancellation, and before any value, result row, parse or input buffer of 64 KiB or more is built. Usage is rounded down to 64 KiB, so an ordinary request writes no shared counter.

Those implicit checks apply only inside parsing, planning, parameter decoding and execution. The first draft applied them to the whole fiber. A large value decoded from a forwarded transaction's result would then have reported an error for a transaction that had committed.

What outlives a transaction is charged explicitly. A prepared statement keeps its plan if the node's plan memory has room; otherwise it keeps only its text and types, looks outdated, and takes a plan from the cache at each use. So one client with 20,000 statements slows itself down instead of failing the others. The sessions view holds a copy of the text instead of the last plan. A plan's size is now measured; the old estimate of 64 bytes per character did not see `SELECT *`.

The set-returning JSON functions built all their rows first. They now stream.

## Cases that the first version missed

One connection, a budget of 512 MiB, one run each on a shared machine. The first three runs before the change were stopped after 15 s, while still growing.

| Case | Cause | Peak before | Peak after |
|---|---|---|---|
| Cursors with an `IN` list of 50,000 items | A parser thread allocated the tree, so the request was not charged, and was credited when it freed it | 1,031 MiB | 437 MiB, 53200 |
| `WITH HOLD` cursors with 5,000 items | Only their rows were charged after the commit | 1,396 MiB | 161 MiB, 53200 |
| A block of 1 MB statements under `quorate.replay_transactions` | The log kept statements too large to replay | 681 MiB | 37 MiB |
| An array literal of 45 million elements | No check while splitting it | 625 MiB | 363 MiB, 53200 |

Custom settings of idle sessions were uncounted too: 400 sessions with 250 values of 8,000 bytes each took 831 MiB. Each copy of the settings above 32 KiB is now charged to a pool for as long as anything refers to it, which covers savepoints and the copy kept for rollback. A full pool refuses only the growth of a custom setting. Refusing every copy would have failed `RESET`, and `COMMIT AND CHAIN` after its commit; other large copies are checked as memory of their transaction instead. A role's stored settings are charged at login but never refuse it. The tests showed that an idle session's restart point kept its previous settings after `RESET ALL`; they are now released when the request ends.
