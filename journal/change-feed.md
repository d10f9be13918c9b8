# The change feed and subscriptions

## Problem

Polling saw 334 of 900 rows. The log cannot serve as a feed as it is: its mutations are sorted by key,
lack old rows, and do not tell an insert from an update or a rewrite.

## Log records

A change is a fourth kind of mutation, so savepoints, retries, spilling and the memory budget cover it.
Records come last, and `MutationReader` ends before them. Storage, certification and locks therefore
needed no change. The first plan was a test for the new kind in each of their ten loops.

| Path | What keeps the order |
|---|---|
| A replay on the sequencer | A record's key has its command's number. The origin renumbers the retained records among the replayed commands, and the sequencer merges both lists. The request format is unchanged |
| A local replay | It replaces the values of the replayed commands' records, and is declined if their number differs |
| A staged commit | Its records go to the log in fragments, whose entries it lists. A reader goes back for them, so it buffers no undecided transaction |
| Bulk `COPY` | Not used for a published table |

## The schema at the time of a change

Only the last option was built, so there are no figures for the others.

| Option | Verdict |
|---|---|
| Each slot stores its catalog, and follows the log's catalog writes | Up to 50,000 descriptors a slot, and wrong for a transaction that alters a table between two inserts |
| Old descriptors stay as rows | They need a collector that knows every slot, and a rule for renamed schemas, types and labels |
| **Each statement logs the table's description; filters and enum labels are evaluated by the writer** | No state, so any node can start anywhere. It costs the column names once per statement and table |

A write plan looks up publications without certifying them, so an unpublished table's write-set is
unchanged. Instead, a change of a publication writes the descriptors of its tables.

## A position for each change

An entry has 65,536 LSNs, so 100,000 inserts got 65,533 distinct ones. A consumer that resumes after its last LSN could skip the rest.

| Option | Verdict |
|---|---|
| 20 bits for an entry | A million changes, of about 20 million that fit into 1 GiB. The LSNs last 9 years at 60,000 entries a second |
| 25 bits | Enough changes, but the LSNs last 106 days |
| **A change takes an LSN of the fragment that holds its record** | No change of the format. LSNs no longer ascend across transactions, which is PostgreSQL's behavior too |

A commit of up to 2 MiB has no fragments, yet may have over 65,536 messages: an insert into a table with a `ttl` takes two. So over 32,000 records are staged as well.

## A node that lacks a position

A replaced node accepted a consumer's connection and answered 55000 for ever, because libpq tries another host only if the connection fails.
Refusing the login cannot work, since the slot is named only later. The node now asks its peers for their first entries, and reads the log records from one
of them, 1 MiB at a time. The peer drops the row mutations. Such replies take the transfer channel, so that they delay no commit.

## Retention

At first a slot pinned nothing, because the log is kept up to a size anyway. But 64 GiB last 53 minutes at 25,000 published scans a second, which is less than a warehouse's outage or a first copy.

| Option | Verdict |
|---|---|
| The SQL engine reports the slots to the replica | Eviction begins before the node is synced, so a restart could lose a slot |
| One pin, for the oldest slot | When that slot exceeds the limit, either all are lost or a dead one fills the limit for ever |
| **Each eviction pass reads the slots from the storage, and keeps those that fit** | One short scan per pass, once the log has half of its retention. No state |

Wrong guess: that a slot needs the log only from its confirmed position. A staged commit's records precede its entry, and a consumer can confirm the commits between them.
Debezium also takes a stored LSN below `restart_lsn` as lost, which such a change has. So a slot has a restart position after all. The undecided fragments are rows, so a snapshot shows
the earliest one. At first, a confirmation stored that bound, and a later one that had reached the snapshot made it the restart position.

Independent testing (a model) lost a slot that way. The position trailed a lagging consumer by its whole backlog, exceeded the limit, and the fallback to the confirmed position
evicted the fragments of the next commit, while `wal_status` still said `reserved`. A staged commit now leaves a row that names its first record, so the position is exact at any lag.
Reading the log from the restart position, as PostgreSQL does, would make each confirmation of a lagging consumer read its backlog again. The rows expire after a year: removing
those that all slots have passed would race with the creation of a slot. `safe_wal_size` also assumed entries of equal size, and showed 505 of 512 MiB just before a loss. It now uses the eviction's count.

The same loss returned after a node died inside a staged commit. Its fragments stay for an hour and look like an open transaction, so the restart position stood still until it exceeded the limit.
Eviction now also keeps, where they fit, the position that `safe_wal_size` counts from and that of each open stage. Discarding the fragments of an ended process would also free the log sooner; that is not built.

The sender read statuses only between commits. pgJDBC blocks in its write of a status, so both sides stopped within a large transaction, and a paused consumer never timed out.
A blocked write now reads them.

The limit is lowered to what leaves the disk's reserve, so one rule covers both. Admission counts that log as free space.
The default is half of the disk: without a limit, a forgotten slot would take the room of sorts and snapshots.

An epoch number cannot tell a new history from an ordinary restart, since both skip epochs. The view
now records the last epoch that copies elected.

Storage cannot tell whether a key has had a row that expired. So every new key of a table with a `ttl`
gets a delete, which the sender derives and the log does not hold.

## Connectors

Debezium and Airbyte could not be installed, so their queries were taken from their sources. Debezium lacked `pg_current_xact_id()`, `xid8` and a true `restart_lsn`.
Airbyte's source in Java reads `ctid` in ranges of pages, and stores one to resume. Rows have no address that could support that. Its successor in Kotlin reads a
relation without a file node, such as a view, with a plain query, so `pg_relation_filenode` gives NULL, which is also true. Its first query names
`txid_current_snapshot()` in a branch for standbys, so that function exists, and fails only when it is called.

`pg_current_snapshot()` could describe the feed's transaction IDs, which follow the order of commits, and would then serve Debezium's read-only incremental snapshots.
But `pg_current_xact_id()` numbers transactions as they begin. Outbox readers compare the two, and would skip rows without an error. So it gives 0A000.

## Applying

| Option | Verdict |
|---|---|
| One commit per source transaction | 80 a second across sites |
| Group commit on one thread: a batch has what arrived during the last commit | With a round trip R and a thread that is busy for the share u, a cycle takes R / (1 − u). It remains as the fallback |
| Several commits in flight | Not built. The sequencer would have to exempt a write-set from conflicts with its predecessor |
| **Parts execute in parallel on the predecessor's writes, while that commits** | A cycle takes R plus the merge |

Routing by the text of the replica identity is only a heuristic: 1.0 and 1.00 are one key, and unique values
move between rows. Instead of a rule for each case, the merge checks that no part has used a key that another
has written. The commits of other clients since the parts' snapshot count as one more part. After any doubt or
error, the buffered batch runs again serially, which also finds the source transaction that fails.

`feed_latency.py backlog`, on 14 processors of a machine at load 50 to 80, with a standby in three sites:

| Version | Writes a second |
|---|---|
| One thread, batches of 250 ms | 80,000, 90,000, 83,000 |
| Pipelined, batches of 1.5 MiB | 102,000, 91,000, 91,000 |
| **Pipelined, batches of 6 MiB** | 125,000, 133,000, 138,000 |

The first two rows alternated, and the third followed them. Each rate counts the first batch without its time,
which adds about 6%, 1% and 4%. The gains of the parts and of the overlap were not measured separately.

Wrong guesses: that one thread could not reach 60,000 with cached rows, and that a batch should stay below the
size at which a commit is staged. Such a batch has 3,500 writes, so the commit's latency set the rate.
A thread for each commit worked, but one lasting thread is simpler to observe.

The first copy of 3 million rows (540 MB) from PostgreSQL took 4.1 s in one run, with eight tasks that insert.
The target's flushes were its only saturated threads, so several connections to the source were not built.

A parallel first copy that is interrupted leaves rows. Truncating them could lose a client's write, so
the table is closed to other writers meanwhile. A table that has rows is copied in one transaction.

The worker confirms a position to the source only after it has stored it, even without changes.
Otherwise it could not tell an idle slot from one that has skipped changes after a restore.

Wrong guess: that this check was enough. It protects the restored cluster, but a drill beside the
original took the slot and confirmed changes that the original lacked. The subscription now has the history's ID.
At first its worker recorded that, so a backup from before the worker's start looked new. The statement that
creates or enables it does so now.

A worker sent its status between changes, so 12 MiB that took longer than `wal_sender_timeout` were repeated for ever. Sending from the
interrupt check would miss the waits for a commit, and that check runs on several threads. A thread of its own now repeats the status.

Triggers were documented and never tested: any trigger on a target aborted the node, and then the next one.

## Plugins, partitions and dumps

`test_decoding` has no publications, but only published tables are logged. Logging all tables always would
cost every cluster. So such a slot has a publication without a name, which the supervisor drops after it.
The supervisor takes no lock, since that would fail a client that creates the slot again. The creator always
rewrites the publication instead, so one of the two commits conflicts.

That publication commits beside the session's transaction, which then conflicted with it. After a creation the transaction refreshes its snapshot.
A drop leaves the publication until the transaction ends, and keeps the slot's lock, so that no supervisor removes it earlier.

PostgreSQL logs an old row by the partition's identity, and labels it by the ancestor's. With `FULL` only on the ancestor, it sends NULL for the other columns,
and a subscriber finds no row. Quorate sends the columns of both identities.

A partition logs a change once for each level as which it is published. The description of a lower level lists
the publications of the higher ones, so a consumer of both gets only the topmost.

| For `skip_expiry` in a dump | Verdict |
|---|---|
| A comment or security label | Restored after the publication, which has failed by then |
| Assume it while `check_function_bodies` is off | An edited dump of PostgreSQL would lose deletes without being asked |
| **A table option that names the publications** | `pg_dump` copies `reloptions` verbatim |

Only tables with a `ttl` get that option. A publication without one cannot fail before its label is restored, so a security label carries the option too.
That replaced an option on the publication's oldest table, which an empty publication lacks, and which made PostgreSQL refuse that table.

## A lagging standby with a second unique key

The feed deletes an expired primary key before its reuse, but knows no expired holder of another unique key. The standby stops until its copy expires.

| Option, not built | Objection |
|---|---|
| The standby deletes any conflicting row | It loses rows if only the standby has that index |
| The same, if the source's catalog has the index | The catalog is later than the change. Rows that were legal duplicates before the index was built would be lost |
| The standby counts the `ttl` from the source's commit time | A wrong clock of the source would expire rows early, and copied rows have no such time |
| The logged description of a table lists its unique keys | Safe, but `pgoutput` has no field for them, so it needs an extension of the protocol |

## A silent source

A fixed timeout of 10 s would end the stream of a source that needs longer to decode a filtered transaction, again and again. So it doubles until a position commits.

## Measurements

[The manual](../docs/change-feed.md#speed) has the current runs. Offered 60,000 writes a second, 14 processors of a busy
machine were overloaded either way: 53,600 a second at 109 us without a publication, and 46,900 at 135 us with a
consumer. At 25,000 a second, a profile gave the sender 1.2% of the servers' time, and the capture 1.1%.
Five alternating runs at 20,000 a second cost 185 to 199 us without a publication, and 186 to 230 with a consumer.

A sender's fiber never ends, so its run time grew until every other long computation overtook it. It is now reset
whenever the sender has caught up. Beside three loops of short scans on its thread, 2,000 rows arrived after a median
of 25, 18 and 25 ms without that, and 10, 11 and 11 ms with it. One endless query delayed neither version.
An earlier run at load 110 had a feed p99 of 590 ms beside a write p99 of 69 ms, whose cause was not found.

Not tried: sending from a thread that serves no other session,
and logging a digest in place of the repeated description.
