# The mixed evening

`evening-sort` has only traffic that the sequencer can replay. `--mixed` adds what it cannot: triggers, row locks, large statements and reports,
on more skewed parcels. The target at 60,000 writes a second is a p99 of 40 ms for scans and counters, 250 ms for reroutes and 300 ms for backlogs, with no failure.

## The benchmark

| Choice | Reason |
|---|---|
| Backlogs and reports are arrivals of the event loops, not threads of their own | They get the same failover, timeouts and ledger. A backlog has about 75 kB, so its socket gets a larger buffer, or else a paused node could block the loop |
| They arrive on a timer, whether or not the previous one has ended | A slow server must not lower their rate |
| A report sets its session's default level, and its connection is closed afterwards | A `BEGIN` would make it a block, which takes another path than an autocommit statement |
| Clerks and reports fail on 40001 | Programs that use `READ COMMITTED` have no retry loop |
| The check compares a report's count of parcels, but not its sum of scans | Its snapshot may lag, so the ledger has no lower bound for that sum |

## Before any change of the server

Commit `47a77e71`, release build, five nodes and their clients on one otherwise idle machine of 32 cores (AMD EPYC), emulated network, 10 million parcels
and 10,200 connections. The profile had not been recorded again since the unreleased work was restored. The two rates alternated, each on a new cluster:

    tests/benchmarks/measure.py mixed --rate RATE --duration 20

A transaction fails after 10 s, and then counts as an infinite wait. Each cell has the three runs. The data check passed in all six.

| | 25,000/s | 60,000/s |
|---|---|---|
| Writes a second | 21,230; 21,445; 21,578 | 16,611; 16,659; 16,508 |
| Failed writes | 6,468; 6,719; 6,673, or 1.3% | 666,132; 678,353; 675,304, or 56% |
| Scans, p50 | 840; 643; 449 ms | Infinite |
| Scans and counters, p99 | Infinite | Infinite |
| Serializable reroutes, p99 | 13.4; 13.2; 13.4 s | Infinite |
| Clerks' reroutes, p50 | 10.1; 10.2; 10.2 s | Infinite |
| Backlogs committed, of 40 | 11; 9; 11 | 2; 2; 2 |
| Reports committed, of 2 | 1; 0; 0 | 0; 0; 0 |
| Reads, p99 | 6.7; 6.6; 6.5 s | Infinite |
| Servers' CPU per write | 334; 322; 312 us | 357; 334; 344 us |
| Steal time, ms a second | 10; 26; 11 | 80; 13; 12 |

Every failure was a timeout, and only the serializable reroutes got 40001. Reads wait for seconds although they take no lock, which fits
waiting writers that fill the clients' pools. The additions were not measured one at a time here.

## With replays of triggers

Commit `3676f23e` alternated with `47a77e71` at 25,000/s, on such a machine and with that command. It also has a new profile. The peak was not run again.

| | `47a77e71` | `3676f23e` |
|---|---|---|
| Writes a second | 20,251; 20,644; 20,619 | 24,983; 24,927; 24,985 |
| Failed writes | 7,967; 7,379; 7,058 | None |
| Write p50, ms | 459; 889; 1,163 | 15.6; 15.6; 15.8 |
| Write p99, ms | Infinite | 97; 98; 96 |
| Servers' CPU per write, us | 353; 336; 339 | 283; 291; 301 |

So the triggers caused the collapse. Scans still have a p99 of 90 ms, while counters, which no backlog writes, have 31. That fits scans that wait for a backlog's locks, but was not traced.

## With reports, parked replays and replays of rows

The same command, on two such machines. Cells are p99 in milliseconds. No transaction failed, and every data check passed. The profile was not recorded again, and other
changes arrived between the two commits, among them early grants of locks, so the difference is not one change's own gain.

| | `70d98077`, 25,000/s | `70d98077`, 60,000/s | `8e0caa9b`, 60,000/s | No `--mixed`, `70d98077`, 60,000/s |
|---|---|---|---|---|
| Scans | 27 | 38; 148; 602 | 153; 39; 53 | 29 |
| Counters | 27 | 41; 344; 729 | 151; 38; 51 | 29 |
| Serializable reroutes | 73 | 126; 1,163; 852 | 191; 122; 153 | 30 |
| Locked reroutes | 96 | 133; 2,753; 1,679 | 295; 114; 136 | |
| Backlogs | 115 | 942; 5,505; 4,653 | 291; 155; 189 | |
| Linearizable reads | 25 | 29; 39; 84 | 152; 35; 49 | 28 |
| Rows replayed | 2,468 | 11,786; 47,026; 44,224 | 5,694; 5,273; 5,544 | |
| Steal time, ms a second | 12 | 69; 48; 104 | 1,540; 1,346; 1,434 | 321 |

I had expected the one replay thread to be the limit. It is busy 30 to 37% of the time, with 10,000 replays a second, and the protocol thread 55%. The limit was the
[position of a batch in the lock queues](row-replay.md#the-position-in-the-queues). Since that change the scans' p99 is within 4 ms of the linearizable reads', which take no lock and are
never replayed, so the host's pauses now set it. The second commit has not run on an undisturbed host. About 1.5% of the writes are parked behind a reroute's lock, which is what remains between 29 and 38 ms.

**The host's pauses were not the whole cause.** With a new profile, commit `fd61e30e` had [three more runs](../docs/performance.md#the-mixed-evening). The one without steal time had the same p99 for scans as one with 1.8 processors stolen, 39 ms.
Its linearizable reads had 35 ms, against 23 or 24 without `--mixed` on another machine. So the mixed load itself probably delays every request by about 10 ms at the p99. That was not traced.

## Where the tail comes from

Single runs of 11 s at 60,000 a second, on an idle machine, with parts of the load left out. Cells are p99 in milliseconds.

| | All | No reports | Nor backlogs |
|---|---|---|---|
| Scans | 36 | 34 | 29 |
| Linearizable reads | 31 | 28 | 25 |
| Resent scans | 49 | 49 | 49 |

Reports cost 2 ms and backlogs 5. A backlog is one entry of 609 kB, which every later entry follows over the links. It also holds the sequencer's mutex for at least 5.5 ms: 1.3 to queue for its rows, 0.7 to find
the changed ones, 0.4 to certify, 2.3 to check and release locks, and 0.9 to append. That is not removed.

Resent scans had another cause. On a node that has not applied the original, a resend succeeds, and its update of a hot parcel is replayed. The sequencer rejected the retained insert, the origin had both
statements replayed, and the sequencer declined the unique violation: two round trips. The rejection is a barrier already, so an implicit transaction now runs again on its origin, and fails there. Nor is such a request parked any more.
At Zipf 0.9 and 15,000 writes a second, declined replays fell from 106 to none.

## Reroutes of the busiest parcel

A reroute must read a stable value, so between two of them the log travels to the second one's node and its commit travels back. That takes 14 to 24 ms here, whatever the order of the queue. At Zipf 0.9, 25,000 writes a second
and a million parcels, the busiest one gets 41 a second, which leaves almost no idle time. With 10 million parcels the reroutes' p99 was 99 ms, and the scans' 30.

## Other contention

Single runs of `8e0caa9b`. One row on five nodes, with 3,000 connections in a closed loop and several processors stolen:

| | Commits a second | p99, ms |
|---|---|---|
| `hot-row` | 128,597 | 37 |
| The same with an empty `BEFORE` trigger | 113,356 | 40 |
| `trailer-sort --trailers 1`, replayed blocks | 41,281 | 121 |

The rest ran beside `evening-sort` at 25,000 a second on a million parcels and three nodes, whose p99 is about 25 ms alone. The live p99 is the median over the seconds. Each client repeats its statement after 40001.

| Other work | Its result | Live p99, ms | With 0.5.0, on a busy machine |
|---|---|---|---|
| 6 uploaders of 100 scans | 28,400 scans a second | 29 | 31 |
| 3 of 3,000 | 113,500 | 52 | 1,147 to 1,958, at 21,000 |
| 6 of 5,000 | 61,600 | 79 | 3,097 |
| 3 of 20,000, which are staged | **None commits** | **225** | 2,441 |
| `CREATE TEMP TABLE AS` | 0.31 s, and 0.30 alone | 26 | |
| `INSERT ... SELECT` in a `READ COMMITTED` block | 2.1 s, and 0.9 alone: it runs twice | 25 | |
| The same in autocommit at `SERIALIZABLE` | 40001 with the hint | 31; the longest wait was 201 | No commit for 1.2 s |
| `UPDATE` of 10,000 rows | 0.15 s | 26 | |
| Of 100,000 | **40001 with the hint** | **192**; the longest wait was 328 | 635 in the worst second |
| Of a million | No commit within its timeout of 8 s | 28; the longest wait was 161 | No commit for 3.9 s |

With Zipf 0.9 on five nodes and four processors stolen, scans had a p99 of 41 ms instead of 4.2 s, and reroutes 1,352 ms: the busiest parcel gets nearly as many as one round trip each permits.
