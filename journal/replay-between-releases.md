# Replays between releases

## Problem

A [replay](replay.md) carries SQL text, and values without their types. [Two releases once derived different types](bugs/replay-between-releases.md)
from one text, so 0.5.0 declines every request of another release. A hot row then commits once per round trip on each node whose release
differs from the sequencer's. The busiest depot of `evening-sort` gets about 100 updates a second at 25,000 writes, which is several times that.

Both directions occur, and 0.5.0 cannot change: it always sends version 5, accepts only 5, and replays only while it is the sequencer.

## Options

| Option | Verdict |
|---|---|
| Send a request to a node of the sequencer's release | Not built. A 0.5.0 origin cannot redirect, and a 0.5.0 node takes statements only from a logged-in client. It would also give the session the other release's results |
| Keep the role on a 0.5.0 node until the last one restarts | Not built. It helps only the old origins, so four of five nodes end up without replays, and it overrides the choice of the fastest sequencer |
| Let a new origin lock the row and commit its waiting transactions as one batch | Not built. It needs a second commit path, stops the old nodes' replays for a round trip each time, and does nothing for an old origin |
| Send version 5 for every statement without an addition of 0.6.0 | Rejected. The earlier bug was a changed typing rule of `NULLIF`, which no mark on a function shows |
| **Send and accept version 5 for an explicit list of forms** | Chosen. The new node decides in both directions, and need not know the sequencer's release |

## Invariant

A statement runs under another release only if the new release resolves it to a tree of listed types, operators, functions and clauses over user
tables (`get_min_replay_version`). For those, 0.5.0 derives the same types and values or fails, and a failure declines the request.
Defaults, checks, generated columns and indexes are stored trees, to which the cluster version already gives one meaning. Routines never run in a replay between releases.

The tree is examined only below the latest cluster version, so an upgraded cluster pays one comparison for each plan and each request.

`test_portable_statements.py` runs about 21,000 expressions and assignments over the lists on both programs, and found no difference. With an
empty list, the 11 cases of `test_replay_between_releases.py` that expect a replay between releases fail.

## Measurements

`measure.py upgrade --server-directory build/release-5 --rate 25000 --duration 16 --parcels 500000` upgrades one of five nodes in each run. The new
program had the `test` preset. Builds and tests kept the 32 cores' load average between 52 and 81, so only the difference between counters and all
writes, and the failures, say anything about the design. Every data check passed.

| Upgraded node | Declining: p99 of all writes / of counters, ms | Failed on other nodes | With the list | Failed on other nodes |
|---|---|---|---|---|
| None | 88 / 89 | 0 | 61 / 62 | 0 |
| east-1 | 155 / 391 | 0 | 391 / 406 | 0 |
| east-2 | 938 / over 10,000 | 60 | 332 / 358 | 0 |
| central-1 | 2,818 / over 10,000 | 626 | 379 / 395 | 0 |
| central-2, the sequencer | 243 / over 10,000 | 124 | 676 / 647 | 0 |
| west-1 | 38 / 248 | 0 | 721 / 676 | 0 |

The restarted node loses 3 to 15 counters whose connections close, which the client does not resend.

Three other runs were starved. At load averages of 65 to 103, even the run before the upgrade had a p99 of 1.5 or 2.3 s; 240 writes then failed on
other nodes when declining, and 28 with the list. At 98 to 131, the cluster with the list completed as few as 14,000 writes a second, and 134,000 failed.
In those two runs with the list, counters were no slower than other writes.

### On an idle machine

`measure.py upgrade --server-directory RELEASE_5 --rate 25000 --duration 20 --parcels 1000000` upgraded release builds from dab5bbf3 to e11ebea1, three times, on
an otherwise idle machine of 32 cores (AMD EPYC). The new program had a profile from before the fixes of 0.5.0. Each phase is a run of 20 s, in whose fourth second the node restarts.
Every phase carried the rate and passed its data check, and `verify` passed after each upgrade. Slashes separate the three runs, and times are in milliseconds.

| Upgraded node | Write p99 | Counters' p99 | Write p99.9 | Longest commit gap | Failed on that node | On the others | Sequencer's release afterwards |
|---|---|---|---|---|---|---|---|
| None | 25.2 / 25.2 / 25.2 | 25.7 / 25.9 / 25.7 | 32 / 32 / 32 | 1 / 1 / 3 | | 0 | 0.5.0 |
| east-1 | 25.9 / 25.9 / 25.7 | 27.3 / 26.6 / 26.4 | 64 / 49 / 49 | 2 / 6 / 3 | 10 / 9 / 8 | 0 | 0.5.0 |
| east-2 | 25.2 / 25.3 / 25.2 | 26.4 / 26.2 / 26.0 | 50 / 49 / 48 | 10 / 3 / 3 | 9 / 8 / 5 | 0 | 0.5.0 |
| central-1 | 35.3 / 35.3 / 35.6 | 36.1 / 36.4 / 36.1 | 55 / 63 / 56 | 5 / 16 / 10 | 10 / 11 / 9 | 0 | 0.5.0 |
| central-2, the sequencer | 35.3 / 35.1 / 35.6 | 35.3 / 35.3 / 35.8 | 63 / 68 / 62 | 5 / 18 / 19 | 6 / 4 / 6 | 0 | 0.6.0 |
| west-1 | 25.1 / 25.0 / 25.2 | 25.2 / 25.5 / 25.3 | 58 / 76 / 48 | 25 / 33 / 4 | 6 / 8 / 16 | 0 | 0.6.0 |

Counters stay within 1.5 ms of all writes, both with three new nodes under an old sequencer and with one old node under a new sequencer. The 10 ms that a restart in central adds fit west's need for an acknowledgement from east meanwhile,
30 ms away instead of 20. In each phase's last 10 s, the worst second's p99 was 24 to 27 ms, except for 55 and 50 ms in two of the 18 phases.
The steal time was 0.01 to 0.03 processors, and 0.15 and 0.31 in the last two phases of the third run.

## What remains

- A hot statement outside the list is as slow as before on nodes of the other release.
- The next release must compare the list with this one, and raise `portable_version`.
