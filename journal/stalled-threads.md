# When a stalled node exits

## Problem

On release 0.2.0, the donor of a long catch-up once stopped applying for good. It has not recurred, and the cause
is unknown. Release 0.3.0 logged the stalled thread's stack, which does not show the thread that it waits for, and
left the restart to an operator.

## Options

None was measured, since the fault can only be imitated.

| Option | Objection |
|---|---|
| Exit after any stall | Every node applies the same entries, so one entry could restart all of them for ever. A statement that blocks an SQL thread would let any client stop a node |
| Exit if the other nodes are synced | A node's view of its peers is as old as its protocol thread's last step, and they may not have reached the entry yet |
| Exit if a quorum of synced peers has been seen to apply beyond this node in the last 5 s | Chosen, for the apply thread only. An idle cluster gives no such evidence, so the node stays until the next write |

An applier that waits for disk space looks stalled too. A restart would not help it, so it stays.

## A deadlock in the allocator

A node stalled during the load of `tpcc`, and a debugger showed one thread waiting for a mutex of jemalloc that it held itself. Custom extent hooks
make jemalloc 5.3 call its default merge hook through a wrapper that initializes the thread's cache. In a thread that had never allocated,
that allocates from arena 0, whose mutex a large `free` already holds. A pool thread whose first task destroyed a buffer did just that.
Every thread that then used the arena stopped. The hooks now merge by themselves, and `allocator_test` hangs without that.

Only budgets from 2 GiB install the hooks, so few tests had them. Whether the donor's stall had this cause is not known.
