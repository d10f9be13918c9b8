# Snapshot transfer within the disk, and beside live traffic

## Problem

Three things went wrong once snapshots were larger than a few gigabytes.

1. A checkpoint is hard links, so it retains every file that compaction replaces. A donor with 7 GB free
   filled its disk, stalled its own clients and evicted the joiner's log.
2. A joiner that installed a snapshot and then found no log needed room for a second one.
3. The other nodes' p99 rose 2.9 times during a transfer.

The runs are on five 8-core virtual machines at 25,000 writes a second, with a tenth of the data in memory.

## The donor's disk

| Option | Result |
|---|---|
| Pause compaction | Not built: level 0 fills within a minute, and then the applier waits |
| An acknowledgement message for each file | Not needed. The joiner's window is 12 MiB, so a request's offset already says what is staged. The joiner only had to sync each complete file |
| **Release files behind that offset, and send level 0 first and the last level last** | For 13 GB, the checkpoint retained at most 258 MiB, in a transfer of 150 s. Before, it held 3,461 MiB at the end of 280 s. The two were not measured apart |
| **End the transfer** when the pinned log is evicted, or below 384 MiB of free space | The last resort. The second rule is in storage, so that it also covers backups and silent joiners. It spares a checkpoint that retains nothing, or an idle cluster with full disks could never donate |

A joiner that loses its staged files now asks for released bytes. The failed read marks the checkpoint,
and its next request gets a new one. Dropping it at once would let a late duplicate request end a
healthy transfer. In the simulator a checkpoint releases every byte behind the window.

## The second snapshot

I had taken this for a consequence of the first problem. It reproduced with 6 GB free on the donor:
the joiner sent nothing while it verified 13 GB, which took over 30 s, so the donor's pin expired. Every
large snapshot was exposed to this, unless some node's retention alone covered the transfer.

| Change | Result |
|---|---|
| An empty request every 2 s renews the pin | The log was there after a verification of 25 s; a test covers 90 s |
| Files are verified in the background, 256 MiB at a time, as they arrive | From 82% of the rate limit (13 GB) to 100% (6.4 GB), installation included |
| Without room, the joiner discards its old data | The stuck node above did so, resumed, and was synced |

Discarding reuses the path of damaged storage: the node restarts, finds its storage before its log's
base, and takes a new incarnation. It happens only when the disk is really full, the rest of the snapshot
then fits, and the others are a synced quorum. Predicting it at the start would delete data that the
eviction of the log might have saved.

The first version of its test left the joiner too little space by calculation, and the snapshot fitted
anyway, because a start frees more than the log. The test now counts everything but the rows as freeable.

## The other nodes' latency

The donor's flush and checkpoint happen once, but the rise lasted for the whole transfer. Two things in
the code continue that long:

- Each reply of 2 MiB left the donor as a burst of 1,500 packets, into a device queue of 500 that its
  clients' replies share. Requests are now 128 KiB, and the rate limit spreads them.
- The donor read the whole database through a page cache that held a twentieth of it. With data that
  large, it now reads directly.

They were changed together, and with the network's own improvements, so the share of each is unknown.
The p99 of the median second in ms, before and during the transfer:

| | Donor's site | Central | West |
|---|---|---|---|
| Before these changes, 13 GB at 50 MiB/s, with 4-core clients | 48 to 83 | 63 to 80 | 50 to 90 |
| 6.4 GB at 50 MiB/s | 36 to 42 | 35 to 37 | 54 to 47 |
| 13 GB at 100 MiB/s | 33 to 44 | 39 to 40 | 64 to 57 |

The first row is estimated from the per-second output, and overstates the transfer's part: west's host took a
core away meanwhile. What remains is at the donor. It encrypts and sends 40,000 to 75,000 more packets a second
through the test network's tunnel, which its own clients use too.

The log that follows the snapshot is fetched in chunks of 2 MiB. During those 29 s of the second run,
central's p99 was 62 ms. That was not investigated.

## One piece frees blocks gradually

The log and storage each had their own loop of 2 MiB truncations. Both now use `RemovedFiles`. Storage
used to count a file's links before truncating it by name, so a file that lost its other link later
was freed at once. It now unlinks first, like the log.

## Between sites

A site with one node takes its snapshot over a link that also carries the log.

| Option | Result |
|---|---|
| Several donors | Not built. Their files differ, so each would have to send a key range as rows at one agreed position. They would also share the joiner's one link |
| **zstd level 1 on each chunk, on the donor's background thread** | Chosen. The joiner's transport already decompresses any message, so no format changes |

For 600,000 parcels with 12 events each, 457 MB of RocksDB's files took 311 MB on the link, parity and
headers included. The table files that replaced them hold the same rows in 374 MB, which took 328 MB. So the
gain has fallen from 32% to 12%: the benchmark's text is random, and the files are denser. Those single runs
reached 184 and 129 MB/s on a machine with a load of 65, limited by the donor's thread.

## Resuming

A donor forgot a checkpoint after 30 s, or at its restart, and a joiner gave up a donor after 4 s. A snapshot between sites takes hours.

| Option | Result |
|---|---|
| Take a new checkpoint, and reuse the staged files that it shares | Not built. It needs no state on the donor, but merges replace the files that were sent first, and release 0.3.0 could not take part |
| **A lease of 15 minutes, stored in the checkpoint's directory** | Chosen. No message changes. The rules for a full disk still end it |

How long should a joiner wait for an absent donor? It waits for as long as the staged part took, so it never loses more than twice what the
better choice would have cost. Time in which it is cut off itself does not count.

Resuming had a flaw that a long transfer makes expensive. After a power loss, the joiner kept the unsynced end of its last file, and
would have found any damage only at the installation. It now keeps only verified files.

In one run, west was cut off for 610 s after 32 MB of its snapshot, while the log grew by 200 MB against a retention of 1 MiB.
It then finished the same snapshot, and fetched that log.

## Speed

Finding a chunk's file and the total size were linear in the number of files; both now use a table of offsets. The donor verified each file
after reading it, on the same thread. Verification now runs up to 64 MiB ahead on other threads, and serves as the read-ahead.

Backups use the same leases and budget, over eight connections. A resumed backup first lacked the commits between its two commands, although it
reported success. It now archives them.

`transfers.py copy-speed`, three runs with 0.9 GB on tmpfs and 12 processors of a busy machine, in MB/s: snapshots within a site 698, 830 and 799,
installation included; backups 501, 538 and 531; restores 1,105, 1,194 and 1,038. The changes were not measured apart, nor on a disk.
