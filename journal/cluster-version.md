# The cluster version

## Problem

Fixes to row expiry, certification and locks change what an entry means. A node of release 0.1 would
apply such an entry differently and diverge in silence. The existing message version is per link and
briefly stale after a restart, so it cannot decide what goes into a log that every node replays.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where it lives | A trailing field of the view entry. Views already reach snapshots, backups and restarts, and an old node cannot decode this one, so it can never apply past it | A marker or a row: an old node would skip it and go on. An operator's command: one more step to forget |
| How the sequencer learns of support | A trailing field of the heartbeat, which is bound to one boot | The link's announcement, which may be that of the previous process |
| When old nodes are ignored | Once the view is stable | Once it is appended: three nodes that are downgraded just then are a quorum that truncates the view, and the other two would ignore them for ever |
| How an old program with its data is refused | The version becomes the format version of the log's metadata, which that program already checks | |
| How one with an empty disk is refused | The handshake fails with a reason that it logs. New releases identify themselves by ALPN, which old ones ignore | A higher `protocol_version`, which old nodes refuse during the upgrade. Refusing by the announced message version, which could ban a new process for its predecessor's |

`promise_run.py --upgrade-from` with release 0.1, one run with a replaced node and overlapping faults, found no violation.

## A mistake

Removing an unused field from the log's segment header broke the upgrade, and every test passed. Recovery
found the first batch by encoding the header again, so it scanned an old segment from the wrong offset and
reported damage. The fixture had one segment, whose header has that field empty. The offset now comes from the
stored record, and a second fixture has two segments.

## A deposed epoch's tail

Archiving and forced recovery trusted a log whose last position was at least the storage's. The reasoning had
been that a deposed epoch is older than the snapshot that replaces it. It can be later: epoch 3 opens on one
node and never becomes stable, and epoch 4 keeps entries of epoch 2 that this node lacks. Unit tests of both
paths returned the uncommitted entries. Both now ask whether the log contains the storage's position.
