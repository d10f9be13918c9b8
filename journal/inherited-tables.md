# Tables inherited from releases 0.1 and 0.2

## Problem

Release 0.1 stored a row's deadline once, and did not record changes of `ttl`. Release 0.3 corrected deadlines in a background pass, but rows kept expiring meanwhile, rows whose commit had left the log were not corrected, and a shorter `ttl` then deleted them at once. Its unique indexes on setting-dependent keys admitted duplicates until the pass arrived. Seven expected failures showed this; see [the first repair](bugs/tables-of-the-first-release.md).

## Suspending expiry

| Option | Outcome |
|---|---|
| A flag in the table's descriptor, which storage obeys | Rejected. Storage knows no descriptors, and a node of 0.3 would expire the rows and diverge. It could start only at cluster version 4, which a lost node holds back |
| The existing pause of all expiry | Rejected. New tables would stop expiring for hours, and `quorate expiry resume` would end the protection |
| **An ordinary change of `ttl` to 2,000 years** | Chosen. Release 0.3 applies it identically, backups carry it, and the read path gains no code. The real `ttl` stays in the table's options, and a second change restores it |

The second change needs only each row's start time, so verification is independent of the `ttl`. A user's change can therefore be accepted and deferred instead of refused.

Rows could still expire between the first start and that commit, because the first new entry moves the log's timestamp past the whole downtime. A backdated change would bring back rows that some replica has already compacted away. A pause tied to the view entry would be a new rule that 0.3 does not apply. Instead the sequencer keeps the old timestamp until the commit, which is its own choice and changes no entry's meaning. Logins wait for the same commit.

## Verifying a deadline

Without a `ttl_column`, the start time is unknown, but any later log entry bounds it. Using the first retained entry always ends, so the rescan requests by which 0.3 searched for a node with a longer log are gone. The price is that such rows live up to one more `ttl`.

- The result of 0.3's pass is ignored. It skipped a table after any error, and accepted an error of 0.1% of the `ttl`. A cluster that 0.3 created is recognized, because no catalog key is older than the pass's end marker. I had assumed that 0.3 always writes that marker with the catalog. In 1 of 20 runs it came a second later, so the first two descriptors are exempt near the start of the log.
- A correct start time precedes its commit, so an exact comparison would write every row again. I first planned to add 0.25 s to all deadlines and stay exact. That pushes rows into the next rounding interval, up to 10 s later. The comparison now tolerates 0.25 s.
- A row of a long block looks like one whose `ttl` was lengthened. If the log still has the table's earlier descriptors, they show since when the `ttl` is unchanged, and later rows are left alone.
- Deadlines that 0.1 left too late stay. That release promised to keep those rows.

One run each, on one node of a shared machine with data in memory: 2 million correct rows with one index took 1.3 s, and as many wrong ones 35 s. With 2,000 empty tables, the stop, the start and the first login took 0.4 s, and verification 25 s.

## Unique indexes

I expected to need a descriptor flag for the planner. It already ignores such indexes, so only unique checks were wrong.

| Option | Outcome |
|---|---|
| Refuse or delay every write until the index is verified | Every block gets 40001, even on a table of six rows |
| Scan the table for each written key | Exact, but quadratic for bulk writes |
| **Scan up to 100,000 rows per statement, then wait** | Chosen |

Duplicates that 0.1 admitted share one entry, so deleting the entry's owner admitted another. The verification records the other rows beside the index, and checks consult that record.

## Old members

Processes of 0.1 and 0.2 can no longer be members. That removed their forwarding format, reservations, substitute catalog keys and the checks of the cluster version in transactions. It works because the first view of any new sequencer raises the version to 3, without waiting for absent nodes. A directory does not show whether its peers were stopped, so a node below version 3 asks them by a TLS handshake before it converts anything.
