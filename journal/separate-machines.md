# Separate machines and large data

## Problem

One machine hides real networks, real power loss and data that does not fit in memory. The first run
on separate machines carried only 52,000 writes a second, and nobody knew whether the product, the one
client machine or the network was the limit. The results are in `docs/performance.md`; this entry has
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
load, so the first fault run measured the clients' queue; `--spare-percent 20` carries all of it.

## What the runs found

No run lost a commit, forked or crashed. These cost availability or speed:

| Finding | Evidence | Change |
|---|---|---|
| A limit in a version 1 control group was ignored | A 16 GiB budget under a 560 MiB limit; the kernel killed the node | Both versions are read |
| Dropped indexes made flushes quadratic | Two `DROP INDEX` a second beside the peak: `RowCache::begin_flush` tested every cached row against every range, and was 99.9% of the flush thread. A flush took 30 to 40 s, so the next had more ranges. Nodes left `synced`, SIGTERM timed out, and a restart replayed 2 to 5 million entries | `DiscardedRanges` uses binary search |
| Unrelated DDL starved hot rows | The sequencer declined a forwarded transaction if the catalog's version had changed. After one decline the retry's version was older still, so 35% of the depot counters waited over 10 s for as long as the DDL ran | It compares the statement's types |
| A donor dropped its joiner's log | With 4 GB free, under 5% of the disk, the pin was ignored. The joiner installed 18.8 GB, found no log, and started again, forever | Pins yield only below 1 GiB |
| A full disk stayed full | Behind the slow flushes, 2.3 GB of rows grew to 7.3 GB on a 7.8 GB disk, which left no room to compact | Compactions are sized by the disk, and start early when it is nearly full |
| Reads from disk were bound by thread hand-offs | At 48,000 writes a second only 0.7 threads waited for the disk, while 3.8 readers were runnable and the SQL loops spent a fifth of their time on the pool's mutex | The fiber starts a read-ahead and retries |
| The budget was exceeded under a small limit | 300 to 365 MiB resident against 280 | The caches shrink to fit; 220 to 255 MiB against 265 |

The second and third came from the history recorder, whose DDL had only ever run beside a small load.

## Wrong guess: evicted code

The memory control group showed 100,000 major faults after two minutes of load, so I locked the
program's code with `mlock2`. Nodes with and without the lock then had 47 to 52 faults each. The counter
was cumulative, and the faults came from the earlier run that thrashed until it was killed. The change
was dropped.
