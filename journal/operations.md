# Backup, repair and node changes

## Log archiving: pulled by a client, stored as a log

Problem: point-in-time restore needs every committed batch after a checkpoint, on another machine, across node failures.

| Option | Why not, or why |
|---|---|
| Each node copies closed segments to a directory, as PostgreSQL's `archive_command` does | Five copies, or a choice of which node archives. A segment closes only at 64 MiB, so a quiet cluster's last commits are not archived for hours. A closed segment can also end in entries that a later epoch truncates. |
| `quorate archive` pulls applied batches over the administrative connection | Chosen. Batch boundaries and bytes are the same on every node, so it changes node without any state but the next sequence number. Only applied entries are served, and those are never truncated. |

Neither was measured; the choice is about correctness. The archive is written by the same `Log` class as a node's log, which gives checksums and torn-tail recovery without a second format. The costs: a backup directory must be writable to be restored, and the archiver must be stopped first, because of the lock.

A restore stops at a batch boundary. A batch covers under a millisecond at peak and has one timestamp, so a finer target by time has no meaning.

An interrupted restore leaves a storage that carries the old cluster's identity and no log, which would look like a member with a damaged disk. The `recovery-incomplete` file makes the node refuse to start instead.

## Checksum comparison: results travel through the log

A marker entry gives every node the same snapshot. The first design had a coordinator collect the results over the administrative connection, which needs the administrator's key on a node. Instead each node publishes its result as another marker, and decides for itself: it is wrong only if a quorum agrees on something else. `quorate verify` starts the same mechanism and merely reads the results.

A node that is catching up replays old request markers, and must skip them: otherwise each costs a full scan.

The repair reuses the path of a replaced disk. The node leaves, renames its log and storage, and starts again empty in the same process. Renaming instead of deleting costs disk space, but a diverged copy may be the last one.

## Node changes

A new node joins with weight 0 and gets its weight when synced. Adding it with its weight at once would turn a 2-of-3 quorum into 3 of 4 with only three usable nodes for the length of a snapshot transfer.

The request names one node and the sequencer edits its current view. Sending the whole list from the operator's file would let a stale file undo someone else's change.

## HTTP

cpp-httplib was the first choice. It serves each connection on a pool thread, so a few idle connections can starve `/ready`, and by default it waits with `select`, which cannot take descriptors above 1023 in a process with 10,200 clients. Boost.Beast on one event loop has neither problem; a test holds 50 idle connections open while it probes.

## Removed nodes

A removed node kept its links: the others refused its requests one by one, it asked for a snapshot for ever, and once it was stopped its dead link stayed in the metrics and raised an alert.

Dropping it from every node's peers at the removal was rejected on paper. A node that missed a later re-adding would refuse a peer that its quorum needs. So only a synced node, whose view is current, restricts its peers to its latest and its applied view. The applied view keeps the link until the removed node has been sent the acknowledgements for its own removal. A node that is not synced still exchanges heartbeats with a removed one, and gives it no data.

## What following the manual found

- `recover` is run on a node's host, and needs the administrator's certificate, which the manual kept off those hosts.
- A lost `admin` password could not be replaced, although the administrator's certificate already allows a backup of everything. `password reset` now does it.
- A rolling restart said "wait until it is synced" and had no command for that; `status --wait` is one.
- The alert for "one more failure stops writes" counted nodes and ignored weights. It now uses a metric computed by the quorum rule.
- Replacing a leaked key was documented as a restart of all nodes. `ca.crt` may hold two authorities, so it needs no outage.

## Slow nodes never connected

The systemd unit was first run in a virtual machine under software emulation. The three nodes started, but never linked up, and every command timed out. The same timeouts had been seen in tests on a starved machine, and put down to the starvation.

An unconfirmed link was dialed every 250 ms, whatever was still in progress. Once a node needed longer for those handshakes than the interval allowed, its queue grew until each one reached the 5 s timeout, so all the work was wasted and the state never ended. A longer timeout would only have moved the threshold. Now at most two connected handshakes per peer are in progress. Attempts that have not connected are not counted, so a healed link is still found within 250 ms.

The limit did not rescue that virtual machine: on a host at three times its processor count, three emulated nodes still spent more than 5 s per handshake. Its effect is shown only by a test against a peer that never answers, and the unit was checked with one node.
