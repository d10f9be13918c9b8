# Barriers without a log entry

## Problem

A linearizable read, the confirmation of a negative answer and a login each ordered an empty entry. So a read waited for three disks, failed when they stalled, went through the sequencer wherever it was, and queued behind its node's bulk writes. A read-only workload grew the log.

## Options

| Option | Verdict |
|---|---|
| A lease on the sequencer | Not built. It needs clocks for safety, and followers acknowledge commits before the sequencer learns that they are stable |
| Ask the sequencer, which confirms its role with a quorum | Not built. Two round trips from another site |
| Ask a quorum, and wait for the highest position | Not built as such. A voter's position may lie in a configuration that the reader does not know, and the first quorum to answer need not be the first whose positions are applied |
| **Ask every peer. Finish once the nodes whose position is applied form a quorum of the applied view** | Kept |

The last form needs no special cases. Positions compare by epoch first, so a later epoch's opening entry covers a tail that was abandoned. If an entry after the applied one was stable when the round began, a quorum of the applied view holds it, since every change of configuration needs the old quorum too. One of those nodes has answered, with a higher position. It can have forgotten the entry only with a new incarnation, which does not vote, or by a rollback, which the restart rule covers. The simulator finds a planted bug in each of those three conditions, and one that lets a barrier join a request that was already sent.

Asking only the two nearest peers would halve the messages. Every read would then wait for a timeout whenever one of them pauses.

## What the entry did besides

The first guess was that a barrier only orders. It had two more effects:

- **It followed the node's earlier submissions.** `pg_advisory_unlock` relies on that, so that another node finds the lock free. A round now also waits for the outcomes of the node's earlier markers. It does not wait for write-sets.
- **It advanced the log's timestamp,** and the manual promises that a linearizable read sees no row past its deadline. An idle sequencer logs only once a second.

| Option for the timestamp | Verdict |
|---|---|
| Hide overdue rows in the reader | Wrong: a commit that the quorum has not reported can still renew the row before its deadline, and a later default read would see it return |
| Log an entry when the statement meets an overdue row | Needs a retry, which is impossible once rows are sent |
| **Wait for an entry with a later timestamp; log one if none comes** | Kept. Under load the entries come anyway. It is skipped for logins, locks, and catalogs without a `ttl` |

So an idle database that has a table with a `ttl` still logs its linearizable reads.

## Commits that write nothing

An error, and a missing row inside a block, are confirmed by a barrier. The commit of a write that changed no row is still certified as an entry: only the sequencer can check its locks, and it checks a range without reading the rows again.

## Logins

The one barrier of a login preceded the SCRAM exchange, so a password that was changed during the exchange still passed. Moving it after the proof would refuse a password that was just set through another node, because the salt is sent earlier. A login now takes both, which costs it one more round trip to a quorum.
