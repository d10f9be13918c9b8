# The log

## Problem

Every commit waits for one log sync on a quorum. The same files must hold an hour of changes for catch-up (about 100 GB at peak), open in constant time, and tell a torn tail from lost synced data: a node that has lost what it acknowledged must not vote.

The sync marker and the checksum mask below were later replaced by [sectors and frames](one-sync-log.md).

## Torn tail or damage

| Option | Verdict |
|---|---|
| Treat the first bad checksum as the end | Silently forgets acknowledged entries. Rejected |
| Scan past the bad batch for a later valid one | Unsynced sectors persist in any order, so a valid batch after a bad one is normal after a power loss. It also misses a truncated file. Rejected |
| Sync a marker after each sync | Exact, but doubles the syncs per commit. Rejected |
| A marker in a separate file, left to kernel write-back | No cost, but up to 30 s stale after a power loss |
| **A marker in the segment's first sector, written after the sync and not synced** | One more dirty page per sync. Exact after a process crash, one sync stale after a power loss |

The finding is stored in the manifest before the repair, and stays there until the caller has stored a new incarnation. Otherwise a crash between the repair and that write would turn a damaged log into an intact one.

## Metadata

Promises are on the failover path. Write-and-rename needs two journal commits. Two slots used alternately need one sync, but a corrupt newest slot looks like a torn write, and the node would go back to an older promise. Two copies, both overwritten in place, cost two syncs and survive damage to either: p50 0.55 to 1.0 ms with five processes on one disk. After a process crash the newer copy may exist only in the page cache, so recovery syncs it before it overwrites the other.

## Preallocation

`log_benchmark DIRECTORY MODE 12000 500 11`: 12 kB per sync, five processes on one ext4 virtual disk, alternating modes. The machine was shared with compilers and a model checker (load average 12), and neither mode kept the requested 2,000 syncs a second. Append plus sync of one process, in ms:

| Run | Extend: p50 | p99 | p99.9 | Preallocate: p50 | p99 | p99.9 |
|---|---|---|---|---|---|---|
| 1 | 1.06 | 1.91 | 3.06 | 0.68 | 2.29 | 3.75 |
| 2 | 0.71 | 3.19 | 23.8 | 0.51 | 1.78 | 2.70 |
| 3 | 0.89 | 2.48 | 4.69 | 0.70 | 2.90 | 10.05 |

A zero-filled spare segment gains 0.2 to 0.4 ms at the median. The tail differences are within this machine's noise. It doubles the bytes written.

Four more alternating runs (`20000 1000 12`, load average 45 to 50, mean of the five processes) are no clearer. Extending gave p50 0.97, 0.62, 0.88, 0.89 and p99 8.2, 7.1, 5.2, 3.3; preallocating gave p50 0.54, 0.53, 0.95, 0.60 and p99 6.7, 5.7, 6.8, 4.5. This ext4 has no journal. With one, every extending sync is also a journal commit that waits for other files' data, so preallocation should gain more there; that was not measured.

Starting a segment costs the writer five more syncs. The two appends around it took p50 3.3 ms and at most 21 ms under that load. At 20 MB/s that is 0.1% of the time, so it stays on the writer thread.

Two options were not built. `fallocate` leaves unwritten extents, whose conversion is again a journal commit. Recycling evicted segments saves the zero fill, but only once retention is full, and it leaves old user data after the tail, where a crafted row could parse as the next batch.

## Page cache and opening

After 2.5 GB had been written at 167 MB/s, `fincore` showed 164 MB of the log in the page cache: the last two segments and the spare. Opening that log took 20 ms; logs of 100 to 200 MB took 17 to 233 ms on the same shared machine, depending on the size of the last segment and on the load.

## Stale batches

Unsynced sectors after a torn batch can survive. If the next batch has the same size, an old one lines up behind it with a valid checksum and sequence number. So recovery and truncation cut the file and sync before anything is appended. Half of the crash test's seeds use equal-sized batches to provoke this.

## Recycling

The zero fill was [a fifth of the bytes written](evening-peak.md), so evicted segments are recycled after all. Old rows then follow the tail:

| Option | Verdict |
|---|---|
| Rely on the sequence numbers | A row can hold a well-formed batch with any number |
| Write zeros after each append | Fails when a power loss tears that write just after the batch's end |
| A trailer with the segment's number on each append | Reads would no longer return contiguous batches |
| **XOR each checksum with a random mask per segment** | One copy per append. It needs a new header version, so it waits for cluster version 2 |

A recycled file is not in the page cache, so appends are padded to a page; otherwise the kernel would read each page first.

`commit_stages.py stages --parcels 1000000 --duration 16 --memory-budget 2GiB --skip-check` at `345fe56`, with the retention lowered
to 256 MiB, alternating on an otherwise idle 32-core virtual machine at 60,000 writes a second:

| | Written by five nodes, MB/s | CPU per write, us | Median second's p99, ms | Steal, processors |
|---|---|---|---|---|
| Zero fill | 552 / 653 / 589 | 198 / 187 / 193 | 35.6 / 40.2 / 33.8 | 3.0 / 0.07 / 1.0 |
| **Recycling** | 415 / 477 / 438 | 195 / 181 / 188 | 34.3 / 31.5 / 31.6 | 0.4 / 0.02 / 0.2 |

The latencies are confounded by the steal; the bytes are not. Nothing is recycled until the retention is full, which takes 83 minutes
at the peak with the default 64 GiB.

Peer records used to put two manifest syncs ahead of a batch every 2 s. Nothing waits for them, so the evicting thread now writes them.
That was not measured alone. Starting a segment still costs the writer five syncs.
