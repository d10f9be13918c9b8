# Hash indexes beyond a statement's memory

## Problem

The rows of a hash table spilled, but its index did not. An unindexed join, `IN`, `INTERSECT` or
`EXCEPT` failed with 53200 from a few million keys on. A test runs 300,000 keys in 2 MiB of query
memory.

## Options

| Option | Outcome |
|---|---|
| Partition both inputs (Grace hash join) | Not built. The look-up operator answers one probe at a time for a nested loop or a correlated subquery, and keeps the outer order, which the planner relies on. It would need a second join operator, and would not help `IN` or recursive `UNION`. |
| Index pages through `pread` and `pwrite` | Not built at first: two system calls per insert, for data that is in the page cache anyway. It [replaced the mapping](bugs/mapped-hash-table-blocked-thread.md) later. |
| Give Abseil's hash set an allocator that maps a file | Not built. Its resize is not exception-safe, and cannot yield. |
| An own open-addressing table in an array that becomes a mapped temporary file | Built. The same array holds the chains of duplicates, block offsets, match flags and counters. |

Entries are placed by the high bits of the hash, so doubling the table reads and writes it in order,
and yields to other connections on the way. The file's blocks are allocated before it is mapped, so a
full disk is error 53100 and not SIGBUS.

On a node with a 512 MiB budget, a join of two series of 10 million keys now takes 11 s, with at most
76 MiB of anonymous memory in the process and 296 MiB of mapped files (one run on a shared machine).

The cost is that probes are random accesses. They are fast while the page cache holds the index and
the spilled rows, and a disk read each when it does not. Partitioning remains the answer for that size.
