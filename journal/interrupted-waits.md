# Interrupting a wait

## Problem

A cancel request and `statement_timeout` were checked only between rows. A statement that waited for a
barrier or for its commit ignored both, for up to 2 s when the node lost its quorum.

## What to report

A submitted write-set cannot be withdrawn, so 57014, which clients read as "rolled back", would be a lie.

| Option | Why not |
|---|---|
| Report success with a warning, as PostgreSQL does for synchronous replication | There the commit is already local. Here it may still lose certification |
| Never interrupt a commit | The timeout would not bound the one wait that a failure makes long |
| 08007 at once | A cancel that races a healthy 20 ms commit would leave the client in doubt for no reason |
| **08007, but not within 250 ms of the submission** | Chosen |

Every wait before that submission, and between a rejection and the next one, ends with 57014. A node
that shuts down does not interrupt waits, because it promises to answer the commits in progress.

## How to wake the waiter

| Option | Why not |
|---|---|
| A timer per wait, and a wake-up from the canceling thread | A timer and a lock per commit, for an event that almost never happens |
| **One 25 ms timer per event loop, which polls that loop's waiters** | Chosen. A commit pays two list operations |

The outcome can now arrive after its waiter has gone, so the two share a heap allocation instead of the
fiber's stack. Neither option was timed.
