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

## Starvation

Two runs of the cluster tests beside a benchmark had 11 and 4 failures, whose logs were not kept. To find
out what starvation breaks, the suites ran on six processors beside 18 to 30 busy loops. Every 3 to 12 s
one of four things stalled for up to 6 s: all processors, some nodes, a fifth of some nodes' threads (all
three behind a real-time busy loop), or the file system with the tests' directories (`fsfreeze`).

| Cause of a failure, in 514 tests | Count | Verdict |
|---|---|---|
| A statement or command of the test itself got 57P03, 25006 or 08007 from a node without a quorum | 34 | Correct. The tests require an available cluster |
| The table of such a failed test was left in a shared cluster | 15 | The same |
| A tool was missing on the machine | 8 | Unrelated |
| **A node without a quorum refused a write after more than 5 s** | 3 | A bug |

No run had a crash, a wrong answer or a node that did not return. A refusal ends a test before its history
is checked, so in 95 of the tests the harness repeated its own refused statements.

**The bug.** All three late refusals fell into a frozen file system. A node's output had a line stamped
six seconds before its neighbours: the protocol thread had been blocked in writing "node is unreachable"
to standard error. The hung-disk tests had missed it, because they freeze only the data directory. Lines
now go through a bounded buffer to a thread of their own. spdlog's asynchronous logger was rejected: it
joins its thread at exit, and has no flush that a caller can wait for with a timeout. With only the file
system stalling, for 5.5 to 7 s, 11 of 16 partition tests had a late refusal before, and none after.
Two five-minute runs of the promises' long workload under starvation, with 64 faults and 63,693 successful
transactions, then found no violation.

**The counter that was 2 too high** beside five unknown outcomes needs only two of the five to have
committed. To rule out a doubled commit, each increment of a hot row also added a bit of its own to a
second column, in six modes (forwarded, merged, in a block, with a statement timeout and so on), under the
same starvation plus pauses, kills and restarts. All 41,107 acknowledged increments counted once, none
of 19,488 refused ones counted, and 750 of 1,684 unknown ones had committed, each once.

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

## The promises under bulk writes

The promises' long run never reached relayed batches, interrupted snapshots or spilled keys, so it got `--heavy`.

- Documents were first generated by the clients. Their one Python process was saturated at 39 documents a
  second, close to the rate that starts relaying. The server now copies them from templates.
- The first attempt to make a joiner delete its data sized its file system before the restart. The start freed
  other files, and the snapshot always fitted. The file system now shrinks during the transfer.
- No metric shows spilled keys. A profile of the run has `WriteIndex::spill_tree` and `SortedRun::find_entry`.
- Paced deletion keeps up to 90 s of replaced files: 2.9 GB of `*.trash` beside 0.4 GB of tables on one node.
- Seed 219793 failed with 855 times 25P02 on one connection. A `statement_timeout` of 2 ms had expired before a
  `COMMIT` started, which leaves a failed block, and the recording client assumed that the block had ended.
  An 8 MB comment after `COMMIT` reproduces that on Quorate and on PostgreSQL 15 alike. The client now rolls
  back after 57014 if the server reports a failed block. No check changed.
