# Rolling upgrades start at 0.5.0

## Problem

Release 0.5.0 could run beside 0.3.0 and 0.4.0. That took code in membership, the applier, the locks and the analyzer,
and every new feature had to be tested against each of those releases. It also carried defects that no upgraded node
could prevent: two ways to lose a commit through one rolled-back disk, duplicates in an inherited unique index, an abort
of the last old node, and a way for any role to unbind the body of a `SECURITY DEFINER` function.

## Decision

`min_member_cluster_version` is 5. Older data still opens, after a full stop or from a backup. Three rules let the
remaining code assume version 5:

1. The first view that this release orders has at least version 5, even with a node absent or a change of the nodes in progress.
2. A node whose directory is below version 5 exits if it reaches an earlier release. If it misses one and follows a sequencer of 0.5.0 at a lower version, it never becomes synced.
3. No session is admitted until all text definitions are trees and the rules of version 5 are recorded.

The third rule depends on the catalog, not on the cluster version, because 0.5.0 does both steps in the background and
may have left them unfinished at version 5.

## Options for the third rule

| Question | Chosen | Rejected |
|---|---|---|
| Who runs the steps | The upgrade thread, which a waiting login wakes | The login's fiber, as for the earlier preparation step. Resolving thousands of views there would delay the loop's other sessions, and bypass the suspension of jobs that end the process |
| A pending online change | Cancel it if its table needs a step | Waiting turns an index build of hours into an outage. Cancelling all changes, as `restore` does, loses work for no reason |
| A step fails | The login gets 57P03, and only the log has the cause, because the client is not authenticated yet | Admitting sessions would let a rename change the meaning of a text, since the code that rewrote texts is gone |

The price is that a conversion which always fails now keeps clients out, where it once left the old rules in force.
A text that has no meaning is no such failure: it is stored with its error.

## What else changed

With the old rules gone, an index that reaches a standard body only through a view or a domain was still read during its
verification, although its entries could be outdated. If any view or domain calls a function, all functions now count
when the upgrade decides whether to withdraw the indexes.

Peers still announce message version 4, which nothing in this release reads: 0.5.0 would otherwise stop compressing and
forwarding.
