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
