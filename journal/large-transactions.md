# Large transactions

## Problem

At first a write-set was always one log entry, of up to 236 MiB. A test just below that limit took a
three-node cluster out of service for 3 s and five epochs. The sequencer's protocol thread certified
the write-set and copied it four times in one step, sent no heartbeat for over 2 s, and was replaced;
the origin then submitted the same write-set to the next sequencer.

## Options

| Option | Result |
|---|---|
| Scale the disk's stall timeout with the size of the write | Wrong guess: the protocol thread was the cause. Kept, because a 16 MiB entry is still possible |
| Lower the limit to 64 MiB and drop one copy | Failed 1 of 4 runs on a busy machine, and refuses ordinary bulk loads |
| A contiguous run of fragment entries | Not built. Blocks all other commits while it replicates: 8 s per GiB and link |
| Interleaved fragment entries that appliers hold in memory | Not built. A restart or a snapshot between the fragments and the commit loses them |
| **Fragments as ordinary expiring rows, and one small entry that names them** | Chosen |

As rows, fragments need nothing new from the log, failover, snapshots or recovery, and those of an
abandoned transaction expire. The cost is that storage writes the bytes twice.

## The pause at the commit

The first version read all fragments and applied them in one step, so every later commit waited, and
every node needed twice the transaction's size in memory.

| Option | Result |
|---|---|
| Write each fragment's rows ahead with a pending mark, and flip one flag | Not built. Every read of every row would check a mark, and two versions of a key must coexist in RocksDB |
| Apply later commits past it when their keys differ | Not built. Snapshots would no longer be prefixes of the order |
| Stage each row as a row under a prefix | Not built. Ten million keys would pass through the sequencer's conflict index |
| **Cut fragments into sorted blocks of 32 KiB, and let snapshots read them as one more layer until the flush thread has copied them** | Chosen |

The layer is volatile, like any unflushed table: a restart replays the entry, and a checkpoint is either
before it or after its flush. The entry carries each block's first and last key, at most 1/128 of the
data. On the origin, values go to temporary files in regions of 4 MiB; the keys followed
[later](#the-keys).

All figures are single runs with a 1 GiB budget, on a machine with a load of 50 to 70 from other work.

| | Before | After |
|---|---|---|
| One node, 1 million rows of 1,000 bytes: longest small commit | 5,320 ms | 211 ms |
| The same: peak anonymous memory | 2,410 MiB | 405 MiB |
| The same: duration | 15.1 s | 8.7 s |
| Five nodes on the emulated network, 2,000 writes a second: longest commit gap | 1,442 ms at 250 MiB | 68 ms at 300 MiB |
| The same: p99 of the worst second, against 50 to 90 ms without it | 2,540 ms | 167 ms |

    tests/benchmarks/measure.py large-transaction --large-mib 300 --rate 2000 --parcels 100000 --duration 45

What remains of the p99 falls in the seconds in which fragments are sent. Smaller steps were not tried.

## The threshold

Wrong guess: that the largest transaction was the worst. Once that was fixed, one of 15 MiB, still a single
entry, left a gap of 524 ms. Staging now starts at 2 MiB, and that gap is 45 ms. Three things had been
acceptable only while staged commits were rare:

| It did | It now does |
|---|---|
| Empty the conflict index, so that everything in flight was revalidated | Records its blocks' key spans. Only overlapping write-sets are too old |
| Make the sequencer decline hot-row requests until it was applied | They wait for that |
| Seal a table, and so write a file | Up to 8 MiB is copied into the table |

**The cost.** Eight connections that load 5 MiB batches into one table with a random secondary index
overlap each other, so each commit makes the others compare their keys again. A million rows on three
nodes took 11.9 s instead of 3.0 s, while the longest small commit fell from 393 to 197 ms. We kept the
latency, and removed the cost [later](#parallel-batches).

## Parallel batches

Each commit made the seven others compare all their keys in two snapshots, so the work grew with the square
of the connections.

| Option | Result |
|---|---|
| Send key hashes, and let the sequencer compare them | Not built. It changes the wire format, and 8 bytes a key fit one step only up to 130,000 keys |
| Let the applier keep a snapshot from before each staged commit | Not built. Pins tables on every node, and misses commits from before the transaction's own began |
| Keep the fragments that pass in the log until their commit | Not built. Every waiting transaction would hold a copy of all the others |
| **Check each fragment as it passes in the log, and remember only that it is independent** | Chosen. Fragments from before the transaction are rows of its own snapshot. Anything doubtful falls back to the comparison |

A large transaction now also starts with the log, unless that is longer than 2 KiB per key. Three nodes on
one 8-core virtual machine, eight connections, a random secondary index; three alternating runs each. A
ninth connection commits one row at a time.

| Rows, batch size | Seconds before | After | Longest small commit before, ms | After |
|---|---|---|---|---|
| 2 million, 1.6 MiB (not staged) | 5.6 / 4.7 / 4.3 | 4.7 / 4.6 / 5.2 | 182 / 174 / 133 | 153 / 161 / 157 |
| 2 million, 5 MiB | 10.8 / 10.7 / 10.1 | 4.9 / 6.4 / 5.9 | 109 / 91 / 105 | 127 / 126 / 139 |
| The same, offered at 160,000 rows a second | 13.5 / 12.3 / 13.0 | 11.7 / 11.7 / 11.8 | 127 / 122 / 117 | 70 / 87 / 67 |
| 1 million, 5 MiB, emulated network | 3.9 / 4.2 / 4.2 | 3.0 / 2.8 / 3.1 | 89 / 87 / 94 | 114 / 92 / 104 |
| 1.6 million, 20 MiB | 35.8 / 35.4 / 38.6 | 3.7 / 4.0 / 4.0 | 67 / 45 / 65 | 111 / 86 / 140 |

At the same rate of loading, small commits wait less. At full speed they wait longer, with a median of 16 to
19 ms instead of 3 to 4 beside 5 MiB batches, because the load now runs twice as fast and fills the
processors; beside unstaged batches the median is 16 to 53 ms. One run of 20 MiB batches on another machine had
a longest wait of 475 ms.

## The keys

The keys' tree cost about 70 bytes per row and index entry outside the budget: 1.1 GiB for eight million
narrow rows with one index.

| Option | Result |
|---|---|
| Count it, and refuse | Not built. Transactions that commit today would fail under a small budget |
| Put the tree in a writable file mapping | Not built. Random inserts would dirty random pages, and a write fault can wait for the file system's journal |
| A temporary RocksDB | Not built. It has no cheap equivalent of savepoints and statement positions, which need every version |
| **Write the tree out as a sorted run whenever it reaches 16 MiB or a 32nd of the budget, and merge runs of similar size** | Chosen. Each run has Bloom filters, so an insert reads one word of it. A rollback lists the undone positions |

One node with a budget of 256 MiB, single runs:

| Eight million rows | Before | After |
|---|---|---|
| Peak anonymous memory while inserting, MiB | 1,062 | 61 |
| The same through the commit | 1,141 | 196 |
| Seconds to insert; to commit | 55; 16 | 59; 5 |

Wrong guess: that this was enough. In a control group of 512 MiB, page cache included, a million rows of
1,000 bytes did not commit within five minutes. The commit reads the writes in key order, which for index
entries is random in the files, and each fault read a whole 4 MiB region: 47 GB in a minute. Runs now carry
the mutations whose values have at most 64 bytes, and that commit takes 11 s. Still random are wider rows
that were inserted out of key order, and a transaction's reads of its own rows through an index. Such a
fault blocks the event loop; the longest small commit in that run was 2.3 s, and 19 ms with narrow rows.

## False aborts

The sequencer never sees the keys. It certifies 512 KiB of ranges that cover them; if those conflict, or
the snapshot is too old, the origin checks the exact keys and submits again. After 50 rounds it gave up
with 40001, which happened for two reasons.

| Cause | Rejected | Chosen |
|---|---|---|
| Comparing the keys takes longer than the conflict index remembers | A larger index only moves the limit. A feed of applied keys taxes the applier | Compare once, then read the commits since from the node's own log. Each pass is shorter than the last |
| Some write lands between the keys during every round trip | A Bloom filter of ten million keys is 24 MB. Exact checks on the sequencer put disk reads on the ordering thread | After three such rejections, reserve the ranges for at most 500 ms |

There is no limit on rounds now; cancellation ends them. Both paths have deterministic tests, and
neither was timed by itself.
