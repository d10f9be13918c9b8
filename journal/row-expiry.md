# Changing the ttl of rows that exist

## Problem

A row's deadline was fixed when it was written. `SET (ttl = '1 year')` and `RESET (ttl)` sent a notice,
and the rows that the user had asked to keep went at their old deadlines. A backup of 1,000 such rows
restored to none, because the new cluster's first entry moved the clock to the present.

## Options

| Option | Why not |
|---|---|
| Rewrite every row at the `ALTER` | The carrier has 6.4 billion events, and rows would expire while the rewrite runs |
| Store the start time, and take the `ttl` from the catalog | A longer `ttl` revives the rows that compaction has not dropped yet, which differ between replicas. It also needs a migration |
| The origin names the time of the change | If it is before the commit, rows that readers saw expire come back. If it is after, live rows are lost |
| A new kind of mutation | Certification, write buffers and staging each test the kind in several places |
| **Changes are rows, to which storage appends the commit's time** | Chosen |

As rows, the changes are logged, flushed, transferred, backed up and checksummed by code that exists. A
row's sequence number says which changes came after it, so stored rows did not change.

## What was not obvious

- **The time must be the commit's.** Storage only knew the timestamp of the last batch of one `apply()`,
  and replicas group batches differently. The model test applies one storage by commit and one by group.
- **Rounding destroyed the start time.** Deadlines are rounded up by as much as 10 s, so a change from a
  year to 2 s would have kept rows for 12 s. The deadline now exceeds the rounded one by a thousandth of
  the rounding. A deadline of the earlier release has no excess, and counts from the latest possible start.
  My first inverse forgot to subtract the excess itself; the property test found it.
- **A new `ttl_column` cannot count from the `ALTER`.** With `ttl = '0', ttl_column = 'expires_at'` that
  deletes the whole table at once. Index entries do not hold the column either. This one change rewrites the
  table, through the online column rewrite, and takes effect at its end, so that a cancelled statement
  deletes nothing. It is online only from a table without deadlines: a row that expired in the old copy
  after it was copied would come back.
- **Files cannot name the time of their rewrite.** After a longer `ttl` such a file would be rewritten
  for ever, and after a shorter one never. A file now holds up to 64 sampled versions, which are
  evaluated under the current history.
- **The transaction of the `ALTER`** has one sequence number for rows written before and after it. It
  converts its own earlier writes, and applies the change to what it reads, so that an index built in
  the same block copies the new deadlines.
- **The clauses of one statement** first ran in turn, so `SET (ttl = '0'), SET (ttl_column = due)` deleted
  every row by the old column before it named the new one. A review found it. Only their result applies now.
- **Pausing the log's timestamp** after a restore would have stopped point-in-time restores of the new
  cluster and the detection of hot keys. Only the expiry time pauses. Meanwhile a reader certifies the
  pause's key instead of a deadline, so that resuming aborts it.

## Checks

Beyond the tests, three nodes with the smallest budget ran 3,488 random bulk upserts, deletions, truncations
and changes of `ttl` while the two followers were killed 33 times. `quorate verify` agreed after every
restart. Tables written by the earlier release were lengthened and shortened correctly after their conversion.

## Limits

If the earlier release changed a `ttl`, [only the log](bugs/lengthened-ttl-without-column.md) tells which rows
have which one. `RESET (ttl)` followed by `SET` repairs the rest. The history of an index is removed with the index. Until then a read pays two
divisions for each change since its row was written.
