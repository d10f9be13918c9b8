# Certification

The sequencer certifies every write-set on its ordering thread, so at 150,000 per second each
microsecond is 15% of that thread. It needs point and range checks against the commits after a
snapshot, exact verdicts (false conflicts are aborts that users see), bounded memory, and no pauses.

## The index

| Option | Why not |
|---|---|
| A hash table, with ranges checked against the list of recent writes | A range costs the age of its snapshot: 3,000 commits at peak, millions for a thinking clerk |
| Hash chains per key prefix | Exact and cheap for narrow ranges, but a table-wide range walks all of that table's writes |
| One ordered tree with the highest sequence number per subtree | Larger than the CPU's cache, and needs removal of old keys |
| Small ordered generations behind a hash filter (chosen) | |

Only the last was built. A generation holds 512 KiB of keys, and the oldest is freed whole. A range
needs one search per generation after its snapshot, and only the generation that spans the snapshot
can hold keys to step over. The filter bounds each key's last write and clears nearly all point
checks with one memory access. A search also learns the next recorded key, so the ascending keys of
a bulk load skip their searches.

`storage_benchmark` measures two written keys, two schema keys, a range in 5% of the write-sets, and
snapshots 3,000 commits old, on a shared and busy machine:

| | CPU per write-set | Commits in 32 MiB |
|---|---|---|
| Tree of pointers, one filter slot per key | 1.3 to 2.6 us | 305,000 |
| Eight key bytes inline, linear node search, two slots in one cache line | 0.87 to 1.45 us | 268,000 |

The three changes were not measured separately. The goal was well under 1 us, and is missed. What
remains is mostly the two tree insertions; appending and sorting only when a range asks would be next.

## Old snapshots

Galera aborts a transaction that is older than its index, 0.27 s at our peak. Checking stored row
versions on the sequencer would put disk reads on the ordering thread. Instead the origin compares
its reads between its old snapshot and its latest one, and resubmits with the newer number. It costs
one more round trip, only for transactions that were slow anyway. It also means that a new sequencer
starts with an empty index.

Comparing key by key would take longer for a million-row load than the index remembers, and the load
would never commit. The first attempt, one open-ended iterator per snapshot that seeks again when it
falls behind, stalled a parallel load for minutes after a failover: on the old snapshot, each seek for
an index key stepped over the millions of rows that had been loaded since. Keys are now compared in
groups of 256, by a bounded scan where the latest snapshot shows the range to be sparse, and by point
reads elsewhere.

## Large read-sets

A serializable join can read millions of keys, and usually writes nothing. Past 1 MiB, neighbouring
reads are merged into ranges, those with the longest common prefix first, so a range does not span
tables before it has to. Refusing such transactions would have failed read-only queries that never
needed certification.

## Memory for uncommitted writes

A limit per transaction does not bound 10,000 connections, so transactions above 256 KiB share a
pool, and one at a time may exceed it. Refusing the others at once failed a 20-connection load on the
smallest budget, 256 MiB, so they now wait. In the failed load one COPY also ended with 40001 without
a real conflict, most likely after 50 revalidations that each outlasted the small index. It did not
recur with the wait, but that load ran at only 49,000 rows per second, and the process reached 321 MiB.
