# Separate machines and large data

## Problem

One machine hides real networks, real power loss and data that does not fit in memory. The first run
on separate machines carried only 52,000 writes a second, and nobody knew whether the product, the one
client machine or the network was the limit. The results are in [the measurements](measurements-with-rocksdb.md); this entry has
what the runs found and what was tried.

The machines are virtual, on shared hosts. The host's work for a guest's packets and disk requests is
charged to the guest, which shows as up to 2 of 8 cores of steal time. Single runs differ by a factor of
two in p99, so variants were compared within one run where that was possible.

## The clients

| Option | Result |
|---|---|
| One client machine | Over 150,000 packets a second through one tunnel at the peak; 52,000 writes a second |
| Independent processes with `--skip-check` | Not used: percentiles cannot be merged afterwards, and no process can check a counter that all increment |
| Disjoint parcels per process | Not used: it removes the conflicts between sites |
| **One coordinator that merges histograms and ledgers** | 60,000 a second with the exact data check |

Two details were wrong at first. With one login thread per node, 2,040 logins at a 3 ms round trip took
50 s; twelve threads take 6 s. And 3% of spare connections carried under a quarter of a lost site's
load, so the first fault run measured the clients' queue; `--spare-percent 20` carried it when the cluster had capacity to spare.

## What the runs found

No run lost a commit or forked. One node crashed, and the rest cost availability or speed:

| Finding | Evidence | Change |
|---|---|---|
| A limit in a version 1 control group was ignored | A 16 GiB budget under a 560 MiB limit; the kernel killed the node | Both versions are read |
| A full disk aborted the node | RocksDB's info log ended in mid-line; its next line fails an assertion in Debian's build | That file's write errors are dropped |
| Dropped indexes made flushes quadratic | Two `DROP INDEX` a second beside the peak: `RowCache::begin_flush` tested every cached row against every range, and was 99.9% of the flush thread. A flush took 30 to 40 s, so the next had more ranges. Nodes left `synced`, SIGTERM timed out, and a restart replayed 2 to 5 million entries | `DiscardedRanges` uses binary search. That still left 3 s per flush for the sweep, which now runs once a minute on another thread |
| Unrelated DDL starved hot rows | The sequencer declined a forwarded transaction if the catalog's version had changed. After one decline the retry's version was older still, so 35% of the depot counters waited over 10 s for as long as the DDL ran | It compares the statement's types |
| A donor dropped its joiner's log | With 4 GB free, under 5% of the disk, the pin was ignored. The joiner installed 18.8 GB, found no log, and started again, forever | Pins yield only below 1 GiB |
| A full disk stayed full | Behind the slow flushes, 2.3 GB of rows grew to 7.3 GB on a 7.8 GB disk, which left no room to compact | Compactions are sized by the disk, and start early when it is nearly full |
| Reads from disk were bound by thread hand-offs | At 48,000 writes a second only 0.7 threads waited for the disk, while 3.8 readers were runnable and the SQL loops spent a fifth of their time on the pool's mutex | The fiber starts a read-ahead and retries |
| The budget was exceeded under a small limit | 300 to 365 MiB resident against 280 | The caches shrink to fit; 220 to 255 MiB against 265 |

The two with DDL came from the history recorder, whose DDL had only ever run beside a small load.

## Wrong guess: evicted code

The memory control group showed 100,000 major faults after two minutes of load, so I locked the
program's code with `mlock2`. Nodes with and without the lock then had 47 to 52 faults each. The counter
was cumulative, and the faults came from the earlier run that thrashed until it was killed. The change
was dropped.

A run with "row not found" for the highest parcels looked like lost data. The script had started the
workload while the load was still running.

## The tail at the peak

The bad seconds at 60,000 writes a second coincide with 1,000 to 4,000 packets dropped by the
sequencer's own network device, whose queue holds 7 ms of its output. I suspected the transport's 12 ms
bursts, and its reduction of the window after one burst of loss. One build switched between four
variants every 10 s, in two runs of 160 s:

| Variant | Seconds of 36 with p99 over 100 ms | Saturation, writes/s |
|---|---|---|
| Unchanged | 12 / 19 | 66,500 / 88,900 |
| Bursts of 1.5 ms | 5 / 22 | 76,000 / 87,200 |
| No reduction for the first loss in 200 ms | 2 / 15 | 100,200 / 80,100 |
| Both | 7 / 21 | 83,300 / 87,600 |

The first run looked like a gain, and the second did not confirm it. On simulated links, an 8 ms outage
every 300 ms gave the same latencies with and without the third variant. None was kept.

Datagrams of 5,400 bytes raised saturation from 74,800 to 119,000 and 131,000, which shows that the
limit is packets through the tunnel, not the nodes. That needs jumbo frames between sites, so it was not
kept either. What would help on any network is fewer packets from the sequencer: it sends four copies
of the log, two of them to east. At saturation the windows are also unfair to the longest round trip, so
west falls behind first. [The sequencer's packets](sequencer-bandwidth.md) has what was done about it.

## Slow catch-up at the peak

After one cut of central, its nodes fetched 45,000 entries a second while 60,000 arrived, and needed 74
and 83 s. I suspected that transfers yield too early, at 3 ms of queueing. Five more cuts on another
cluster took 3.4 and 3.9 s at 10 ms, 4.0 s at 6 ms, and 4.0 and 3.2 s at 3 ms, so the threshold stayed.
That cluster had no DDL and no earlier backlog, and did not reproduce the problem. The suspicion was
right after all: see [Catch-up at the peak](catch-up-under-load.md).

## The sequencer's role moved under load

Under overload the two central nodes passed the role back and forth four times in 10 s, and a bulk load into
nodes with a 265 MiB budget moved it seven times in 30 s. I expected stalled storage in the second case, but a
bulk load's log gave the same reason as the first: "closer to the others". A node's distance was the sum of its
lowest round trips of the last 3 to 6 s. A queue at the sequencer is in all four of its round trips and in one
of any other node's, so 2 ms of it made the neighbour look 5 ms closer.

Excluding the sequencer's own site would only send the role to east at 5 ms of queue. The minimum now covers 5
to 10 minutes. A shorter path still counts at once; a longer one, such as a relayed link, moves the role that
much later. The load with the small budget then ran without a handover.

## Large data, by commit

| Commit | Data, GB | Change | Highest rate |
|---|---|---|---|
| `b13ff54` | 5.5 | | 43,000/s |
| `207029a` | 5.5 | Retry from the fiber, smaller filter partitions | 52,300/s |
| `4f55cc5`, 7 SQL threads | 5.5 | | 56,300/s |
| `7866d38` | 17.6 | | 48,900/s |
| `3f30edf` | 17.6 | Both, and blocks aligned to pages | Holds 60,000/s |

The changes were not measured one at a time on these machines.

## Release 0.4.0 at full size

**Question.** Do five nodes carry 60,000 writes a second at a p99 of 50 ms, with ten times more data than memory, now that files are compressed and a commit needs one sync? If not, which stage is the tail?

One machine cannot answer that. Its five nodes carried 30,000 a second at a p99 of 30 ms, with at least 1.3 reads per write. Twice that rate needs 78,000 reads a second of a disk that serves 68,000. The smallest cluster that can is five servers of 8 cores, and a client machine of 4 for each.

**Answer.** They carry the rate, and miss the p99. One run of 10 minutes on `2120d6a9` passed its data check:

| | east-1 | east-2 | central-1 | central-2, the sequencer | west-1 |
|---|---|---|---|---|---|
| Write p99, ms | 52 | 144 | 55 | 55 | 55 |
| Read p99, ms | 14 | 76 | 20 | 22 | 12 |
| Cores that the server used | 2.3 | 2.4 | 2.8 | 3.2 | 2.4 |
| Cores of steal time | 0.3 | 1.4 | 0.5 | 0.6 | 0.3 |
| Slowest 1% of commits: ordering and quorum, ms | 39 | 38 | 36 | 28 | 47 |
| The same: submission, own log write and apply, ms | 2.3 | 9.0 | 4.5 | 6.4 | 2.4 |

The tail is in the two stages that wait for other machines, not in a node's own. Those include the peers' syncs, which this trace cannot separate from the tunnels. The outlier's commits were as fast as its neighbor's while its reads were slow, so its wait lies before the submission; it also had the most steal time. My guess that one sync would bring these machines under 50 ms was wrong.

## Release 0.4.0 again: a lost site, and the long catch-up

**Questions.** One machine's disk cannot carry five full-size nodes at the peak, so the same five servers and five client machines are needed for three of them:

1. Does the p99 reach 50 ms now that commits do not wait for their own disk, and the build has a profile?
2. Do the three nodes that east's loss leaves carry the peak at a p99 of 100 ms? Only release 0.2.0 was measured.
3. On one machine, 48 million missed entries took 106 s against a target of 90, because the donor's budget fell to 108 MB/s. Is that the disk that the joiner shares with the others there? And what does it take at full size?

**Answers**, from one cluster on `bb4e8de1`. [Another file](measurements-before-0.6.0.md#data-ten-times-the-memory) has the table.

1. No, and this run was worse than the previous one: 121 ms against 84. The median second had 83 ms. Two episodes made the rest: east-2 stalled for 6 s, and west for 30 s, during which its log blamed a paused protocol thread, then slow storage. I did not trace either. Four servers lost 0.2 to 0.6 cores to their hosts, and the tunnel and the machine's own agent used another 1.3 cores of each. East-2 kept 14 GiB of log for question 3, which left it under 4 GB of disk. These machines cannot show 50 ms, or show why not.
2. They carry the rate, at 190 to 680 ms for each second's p99. In the first 45 s, the clients of one node waited up to 4.8 s behind a queue from the warm-up. That node used 4.1 cores and lost 1.4 to its host; its neighbor used 3.7, lost none, and had a p99 of 154 to 180 ms. A node has four SQL threads by default, and more were not tried.
3. My guess was wrong, or not the whole cause. With its own disk the joiner took 120 s for 48.7 million entries, while the donor's budget was at its limit when I read it. So the joiner's 410,000 entries a second are the limit here, and 90 s need 530,000. The others' median second went from 45 to 60 ms, which the budget did not prevent.

Afterwards all five were killed at the peak and their page caches dropped. The data check passed on every node, the joiner included.

## Release 0.6.0 before its redesigns

**Question.** Where does the time go at 33 GB, in the tree that has both the restored speed work and the fixes of 0.5.0? The redesigns for slow hosts, CPU and storage need that baseline.

One machine cannot answer that: its disk serves fewer reads than five full-size nodes need, and it has no separate hosts that can be slow. The smallest cluster that can is five servers of 8 cores, and a client machine of 4 for each.

**Answer.** [Where the time goes](where-the-time-goes.md) has the table.
