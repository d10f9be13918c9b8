# Temporary tables are ordinary tables

**Problem.** Migration tools, scripts and stored functions create temporary tables. They need every table feature: indexes, constraints, sequences, savepoints, and undo when a transaction runs again.

## Options

| | A session-local store | Ordinary objects in a schema per session |
|---|---|---|
| Size | Estimated at 2,500 lines; not built | About 500 lines |
| New mechanisms | A catalog overlay with its own OIDs and version; a second write buffer beneath reads, savepoints and commits; exceptions in locking, certification, sequences and parallel scans | An entry in the search path, and removal |
| A write costs | No round trip | A commit |
| Creation conflicts with | Nothing | At first every concurrent schema change; see [merges](catalog-merges.md) |

The second was chosen because it leaves the commit path unchanged. Its weakness remains that many clients that each create a table with `ON COMMIT DROP` per request commit one after another, and each creation empties the plan caches. That workload needs the local store.

## Decisions

- **Names.** The schema's real name is put in the search path, so the plan caches, whose keys contain that path, need no change. Look-ups of functions skip it.
- **Replay.** The sequencer builds its search path from the settings, and would write to a permanent table of the same name. A session with a temporary schema is therefore not replayed.
- **Removal.** The name contains the node's index. Each node drops those of its schemas that no session of the running process has reserved. One rule thus covers disconnection, `DISCARD ALL` and crashes, and closing a connection waits for no commit. A lock held by the session would also cover nodes that never return, but a node that was briefly cut off would lose the tables of live sessions.
- **`ON COMMIT DELETE ROWS`** removes the keys instead of truncating, because truncation is a schema change.

## Functions that end with their transaction

Sequelize's `findOrCreate` creates and drops a function in each block. Such a transaction leaves the catalog as it was, so its commit omits the catalog's keys. The session's schema is omitted too if that transaction created it.

- **The header stays a certified read.** A schema change reports no look-ups, so a real one still aborts the transaction. It aborts nobody.
- **The omission is a filter on the index of the writes.** Every reader of the write-set passes there: direct and staged commits, revalidation and the read-set. Rebuilding the buffer would copy the rows.
- **Tables and types do not qualify.** That [was tried](bugs/transient-routines-conflicted.md). The omitted header frees their OIDs, to which values and descriptions still refer.

## Concurrent creation of other objects (open)

Two blocks that create other temporary objects conflict, because both write the catalog's header and allocate the same OIDs. Two fixes were examined, and neither was built:

- **A lock on the header** turns the 40001 into a wait. But a block that holds a temporary table for an hour would then stop every other session's temporary tables, and all migrations.
- **Merging the header at the commit** needs identifiers that are reserved beforehand, a write that certification disregards, and an editor that reports its look-ups instead of depending on the header. A migration would have to merge in the same way, or keep losing to those blocks. That is about as much as the session-local store above, which also ends the other costs.

`test_concurrent_blocks_create_temporary_tables` is an expected failure.
