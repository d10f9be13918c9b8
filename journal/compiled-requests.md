# Compiled requests

## Problem

Five servers spent 153 us per write at the peak, and the SQL loops 82 to 94 of them. [An earlier estimate](origin-floor.md) gave compiled
plans 4%, because it counted the operators alone. Those take 8 us, and the layers around them 34: Bind, portals, frames, the replay log, the
write buffer, the read-set and the commit driver. A prototype that was hard-coded for the benchmark's scan saved 28% of a loop.

## Designs

| Design | Result |
|---|---|
| Fuse Bind, Describe and Execute, without portals and statement retries, on an ordinary transaction. Detach its commit | About 3 us of 93 |
| **Run the ordinary operators on a `DirectWorkspace`, and detach its commit** | Kept |
| Separate code for point writes, as in the prototype | Not built: it would repeat `RowWriter`, and miss its later changes |

Wrong guess: the first design assumed that the layers were slow because their data had left the cache during the commit's wait. With
everything destroyed before the wait, `~Transaction` still took 0.96 us instead of 1.11. A loop sleeps between requests, so its *code* is cold,
and the cost follows the amount of code that runs. Only not running it helps.

**The allow-list is the implementation.** In direct mode, a `Transaction` has no `State`. About twenty methods call the workspace, and every other use of the
state throws. So a later feature takes the general path until someone adds it, and the row and index code is shared unchanged.

**What a discarded attempt leaves.** Nothing: access counts wait in a journal, statement statistics until the end, and the general run receives the
values that `nextval` has returned. Gaps are permitted, but a table with a foreign key would have counted 1, 3, 5. A cancellation or timeout is reported directly.

**A rejected commit runs again,** because only its write-set remains. The general path would wait for a lock or validate an old snapshot instead, so
it detaches only attempts of up to 5 ms. The first test of stale snapshots found that the rerun kept the counts of `setval` from the rejected attempt, and returned an outdated value.
