# Locks that outlive their epoch

## The problem

Row and table locks ended with their epoch. A `READ COMMITTED` block then took them again, and validated
everything that it had read, because another holder could have come between. Blocks that queried a
changing row, updated a cold one and paused for 20 ms got 40001 on 91 of 100 clients, and on 62 of 75 in
a second run, when the sequencer got SIGTERM. Ported programs have no retry loop, so every rolling
restart broke them. The validation also needed a list of everything that a block can read outside a
read-set (sequences, system views, relation sizes), and each omission had been a bug.

## Options

| Option | Verdict |
|---|---|
| Validate only the locked rows after taking them again | Wrong: a lock also protects what the block has read under it |
| Store row locks as rows, like advisory locks | Two more mutations for each lock on every node |
| The old sequencer sends its table to the new one | Helps a handover, but no failover |
| The new sequencer takes its own node's copy of the table | **Built.** Every node already keeps that copy from the reports in the log, so it costs nothing until an epoch opens |

## The design

The sequencer reads the copy on the applier's thread, once it has applied its opening entry. Only view
entries follow that one, so the copy is the table at the end of all earlier epochs. It enters the granted
requests and then the waiting ones, in order. Complete reports now list them in that order too; they
used to list them by identifier.

- **A copy with a gap is not inherited.** A process starts without one, and a checkpoint replaces
  reports. The next complete report, which each node requests when it becomes synced, repairs that.
- **A lost lock is never taken again.** This deleted the validation and its list.
- **A commit names its grants,** by request and by the epoch in which that entered the table. An epoch
  grants a request at most once, so no sequence number is needed. Only [early grants](early-grants.md)
  need this: a grant that an origin has applied is in every later log.
- **The stored advisory locks win over the copy.** Their rows and their report are two entries, and a
  log can end between them.
- **It does not wait for cluster version 6.** It changes no message, and a node of 0.5.0 treats an
  inherited row lock as it does an advisory one. With a gate, the upgrade itself would have failed every open block
  at each change of the sequencer, since the code that took locks again is gone.

## What went wrong

The first version dropped the locks of nodes that the opening view lacks, so that a dead sequencer's
clients would not block their rows for another second. A test on a loaded machine found them still
locked. The new sequencer's own failure detector need not have suspected the old one when it opens its
epoch, so the opening view can still list it. Now a node's inherited locks end as soon as it leaves
the view, unless it has promised the new epoch.

Its waiting requests at first ended too, so a pause of the sequencer gave 40001 to blocks that held nothing. They now queue again.

Some 40001s under faults named a changed row, although that row was locked. The lock had ended with a paused node, and
revalidation met the next holder's write before the sequencer saw the claim. The error now names the lock.

Reports had no ranks, so a new sequencer queued a waiting upgrade by its arrival. An earlier waiter then passed it, and got 40P01 with its next request.
The copy could have recomputed an upgrade's rank, but not those that the deadlock search assigns. Each report now lists the requests that have moved to the front.

## Measurements

The same blocks on five nodes, with 100 clients and SIGTERM to the sequencer: none of about 5,000 failed, in one run of 6 s.

## Checks

The simulator's blocks now take up to three locks in any order, and commit with the production
`CommitProtocol`. A reference follows the reports of the decided log, and each inherited table must equal it. Planted bugs
are found after these numbers of seeds: no inheritance, 3; no check of the claim, 3; a copy from before the first complete report, 4;
the node's own requests that are not in the log, 3; a copy after a snapshot, 744; a claim without its epoch, 125.

`tests/model/lock_grants.pml` has 10.4 million states with five entries and two epochs. With two statements in both blocks and any number of commits
without locks, four entries already gave 28.7 million, and five exceeded 4 GB.
