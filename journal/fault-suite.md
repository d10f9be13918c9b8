# Faults on real processes

## Problem

SIGKILL keeps the page cache, so it cannot show that a commit was synced before it was acknowledged.
The simulator drops unsynced writes, but runs neither RocksDB, the transport nor SQL.

## Losing power

| Option | Verdict |
|---|---|
| A preloaded library that journals writes and undoes the unsynced ones | Not built. It must know every call that RocksDB and libc make, and would model our own beliefs about the kernel |
| A FUSE file system | Not built. The same objection, and slow |
| **ext4 on a loop device, stopped by `EXT4_IOC_SHUTDOWN` without a journal flush** | Chosen: the real kernel decides what survives |

Shutdown alone loses all unsynced pages, so a random half of the files first has every second page
written back, which tears writes. The same volumes give a hung disk (`fsfreeze`), a full one
(`fallocate`) and a block-level rollback (a copy of the image). A test checks that the mechanism
really loses data.

## Results

The suite passed on its first run, and has found no violation since: by then the simulator had found
and fixed the protocol's bugs. It ran 100 total power losses (26,489 recorded commits, 709 unknown
outcomes) and 250 site cuts (88,717 commits). Its weakness is its low rate, about 100 commits a
second, so the runs below add load.

## What runs under load found

- **A resumed sequencer forced a second epoch change.** After a 4 s pause it read the heartbeats that
  had queued during its successor's election, concluded that nobody had a sequencer, and promised a
  later epoch. A node now calls no election until its view of the others is fresh.
- **A flapping link moved the sequencer with every flap**, 28 epochs in 5 minutes. With east-central
  relayed through west, west really is the closest node, and since no node was lost, the rule that
  damps flapping did not apply. A closer node must now stay closer for 15 s. The handovers were
  harmless: the longest commit gap was 66 ms. Afterwards the same run had 4 epochs, all in the first
  30 s, and a longest gap of 23 ms.

- **A 45-million-entry catch-up became a snapshot.** The test machine reported a 252 GB disk with 13 GB
  free, and retention yields to keep 5% free. That is the intended behaviour, but the size of the disk,
  not only `log_retention_size`, decides how long a node may be away.

## What reading found

An independent review of the transaction layer found two bugs that no random workload had reached. A
merged increment of a row that had meanwhile grown past one entry hit an assertion on the sequencer,
and then on its successor, because the origin resubmits. And under snapshot isolation, an update could
bring back a row that had expired, because only certified reads recorded deadlines. Both are tests now.

## State transfer

**Catch-up and gap repair are one mechanism.** The joiner asks the nearest peer with the range, one
2 MiB request at a time. That caps a transfer at one chunk per round trip, 100 MB/s from west, and
needs no state at the donor besides a pin.

**The joiner does not spool the live log during a snapshot.** Spooling needs a second log that is not
contiguous with the first, and votes that account for both. Instead the donor pins its log from the
checkpoint on, as far as its disk allows. A test writes four times the retention during a snapshot
and requires that one snapshot suffices.
