# Very wide rows and the memory budget

## Problem

Consecutive inserts of 24 MiB rows took a node with a budget of 256 MiB to 274 MiB of anonymous memory, sampled every 2 ms.

## What held the memory

A preloaded `operator new` listed the live large allocations at the peak, and jemalloc's statistics gave the rest.

| Holder | MiB | Change |
|---|---|---|
| The statement's value and its encoding, or the commit's block and fragments | 48 | None |
| The recent tables | About 50 | They shrink to a quarter once such a row commits. The sum did not fall measurably |
| The flush's copy, grown by doubling | 32 | It reserves the exact size |
| A merge: one cursor's first block, while another moved on to its second | 48 | One at a time |
| The sampler of hidden rows, which reads a block for its first key | 24 | It alternates with merges of wide rows |
| Freed fragments in the allocator's arenas | 65 to 87 | Kept for 125 ms instead of 1 s at this budget. Bursts of 80 remain |

| Peak over 30 inserts, one run each | MiB |
|---|---|
| Before | 274 |
| The flush, the merge and the tables; the last seven inserts | 238, 243 |
| And the allocator | 241 |
| And the sampler | 231; 223 with three nodes; 407 for 50 MiB rows and a budget of 512 |

I had expected the recent tables to be the cause, and the allocator's setting to remove its share. Neither was right: the
fragments are built on changing pool threads, so each of their arenas keeps its own peak until it is purged.

Making the flush wait for a merge of wide rows would save 24 MiB more. It was not built, because a paced merge step would then
stall commits for seconds. Splitting values into chunks inside storage would remove all of storage's copies, but every iterator
returns a row as one view.

## Dropped columns

A merge cannot remove a dropped column, because nodes merge at different times and `verify` compares their bytes. A background
rewrite after every `DROP COLUMN` would copy a table of 250 GB unasked. `VACUUM FULL`, which PostgreSQL needs for the same
purpose, now starts the existing online rewrite with the identity as its conversion. Updating the rows in place would need no second
copy, but its own handling of deadlines, inherited tables and takeovers.
