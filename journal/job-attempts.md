# Bounding the jobs that start by themselves

## Problem

A crash in a job that starts without a client repeats at every start. Fixing one crash leaves the loop for the next.

| Job | Bound |
|---|---|
| Takeover of an online change | Two without progress, counted in replicated keys, as before |
| Removal of temporary schemas | `JobAttempts`, per schema |
| Periodic comparison | `JobAttempts`, for the checksum and per table with an expression index. Its timer is stored only at the end, so it repeated within a minute of each start |
| Verification of inherited indexes and deadlines, conversion of definitions | `JobAttempts`, per key |
| Sampling | Only a query requests it, no request survives a restart, and it runs no user code |
| Removal of abandoned loads, provisional indexes and cancelled changes | None. They remove keys and one descriptor's entry, and evaluate no row |
| Apply, flushes and merges | None. A node cannot serve without them |

## Options

| Option | Result |
|---|---|
| Count in replicated keys | Rejected. It doubles the commits of each removal, needs a quorum, and the checksum is local. |
| Count only in a signal handler | Rejected. The kernel's out-of-memory kill runs none. |
| Count in a local file before each attempt | Chosen. Two small synchronous writes per attempt. |

An exception restores the previous count instead of clearing it: after a restart, the first attempt often fails early for lack of a quorum, which would reset the count every time. An operator's kill counts too, so the limit is three.

Abandoned schemas are dropped in one transaction, in which no user code runs. After an error or an unfinished attempt, each gets its own.
