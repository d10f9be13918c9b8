# Replay of rows

## Problem

An upload of 3,000 scans updates about 2,600 parcels, and live scans change about a hundred of those while it runs and travels. It exceeded every limit
of a replay, lost, and ran again under a lock that was held across the network. The live scans' p99 was 90 ms at 25,000 a second.

## Invariant

The result is that of running the whole transaction at its commit. A batch is a replay whose commands are rows, so the two rules of
[Replay](replay.md) carry it: every read that is not repeated is certified, and the retained and the replayed parts share no written key.
The sequencer tests both on the final write-set. A mistake in finding the changed rows therefore costs a decline, and no wrong answer.
What these tests cannot see is state that an operator carries from one row to the next, so `find_batch_plan` lists the permitted nodes.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| What runs for a changed row? | A separate evaluator of `SET` and `WHERE`, which would repeat joins, upserts, `MERGE`, policies and triggers | The same plan, with its input replaced by the recorded rows. A digest of the plan guards against another join order on the sequencer |
| How are changed rows found? | Reading every row, which needs the disk | The conflict index |
| How do the rounds end? | Without a lock. By arithmetic, certifying 5,000 keys takes as long as three more conflicts need. Under the sequencer's mutex, where user code would stall all commits | One round, under a lock that the sequencer takes and that no report lists |
| What about rows that clerks have locked? | Waiting for one holder after the other. At 60,000 writes a second, three to seven of a backlog's rows are locked at any moment | That same lock, which waits in the queues. A waiting request delays no commit |
| When? | For every batch, which puts each bulk upsert through the one replay thread | If it has a hot key, or after its first submission has met a conflict or a lock. It does not run again for that |

A range belongs to no row, because a cursor records it late and a hash table may keep what it read. An event of a trigger or a
foreign key carries its row to the end of the statement. A cascade cancels the batch, since its statement triggers see all rows at once.
The change feed's description of a table belongs to no row either, or it would be dropped with the first one.

## The position in the queues

The first version queued at the back. At 25,000 writes a second it was enough: the scans' p99 was 27 ms, and the backlogs' 115 ms. At 60,000, two of four runs
became unstable, with a p99 of 148 and 602 ms for scans and 5 s for backlogs. The busiest parcel is locked nearly all the time there. A batch waited for its whole queue, stopped
the queues of 2,600 other rows meanwhile, and so lengthened the next batch's wait. After its timeout it then ran up to eight times without its turn, on the one replay thread.

A batch now follows only the current holders, unless another batch is queued, so that a series of them starves nobody. After its timeout it does not run at all: its
origin waits for the holder, and takes no turn of its own.

## Planted bugs

`test_mixed_history.py` is the checker: concurrent triggers, batches, locking blocks and reports, two killed sequencers, and a serial execution on PostgreSQL in the order of
the change feed. Each rule was removed in turn. The table counts one run of the checker and of the targeted tests.

| Rule removed | The checker fails | A targeted test fails |
|---|---|---|
| A row's reads are certified or repeated | Yes | Yes |
| The source's reads are certified | No | Yes |
| Replayed and retained parts share no written key | Yes | Yes |
| A row's feed records are replaced with it | Yes | No |
| A table's description is kept | No | Yes, after a test was added |
| An event keeps its row | Yes | Yes |
| The results of replayed rows replace the first ones | Yes | Yes |
| No subquery above the input; no cascade | No | Yes, each |
| No statement trigger | No | Yes, after a test was added |
| A replay fires triggers | Yes | Yes |
| A routine's other effects keep it on its origin | Not recorded | Yes |
| A report follows a barrier | No, its nodes hardly lag | Yes |
| A report changes no permanent table, and no other permanent object | No | Yes, each |
| A row that reads another's write joins its group | No | No. The sequencer's own test then declines the request |

Independent testing found one more rule. The replayed rows shared one record of volatile calls, so a row could take another's `nextval`, while retained rows kept their
`currval`. Each row must now make exactly its own calls.

Statements that scan a range, and staged ones, are replayed in [rounds on their origin](row-rounds.md).
