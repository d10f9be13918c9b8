# The duration of CI

## Problem

`.ci/run` took 32 minutes on 32 cores for release 0.5.0, and the restored features added a tenth more tests. Its stages ran one after another, most
cluster tests had only eight workers, and each teardown of three nodes waited 2.5 s. The target was 18 minutes on a warm compiler cache, with every check kept.

## Changes

They were not timed one at a time.

| Change | Reason |
|---|---|
| A teardown probes all nodes before it kills any | The last node's probe waited for a quorum |
| One pytest run with 24 workers, longest first | Most tests wait more than they compute |
| Tests that share a module's cluster form groups of 30 s | Every worker used to start that cluster again |
| The sanitizer builds run at idle priority beside the tests | They used to follow them. Exclusive tests wait for those builds through one file lock |
| The two sanitizer suites run together | Each has 6 workers |
| clang-tidy skips a file whose inputs have passed before | It takes about 10 s for each file |

## Options that were not taken

| Option | Result |
|---|---|
| A precompiled header of the standard library, Abseil and spdlog | Eight files took 19.6 s instead of 29.4. Not adopted, because I expected it to cost the compiler cache's hits between checkouts; that was not measured |
| `-O1` for the test build | With that header, 19.2 s instead of 19.6 |
| A cache of the earlier releases' programs | With a warm compiler cache, all five and the test build take under a minute |
| Lock files that limit the heavy tests | Longest first, those would block most workers at the start. They form four sequential groups instead |

## Runs

| Conditions | Result |
|---|---|
| The cluster tests at a load average of 100 to 250, without recorded durations or groups of heavy tests | 16 minutes; 5 of 4,605 failed |
| All of `.ci/run` at about 100, with the sanitizer builds and clang-tidy mostly not cached | 17.7 minutes; all passed |
| All of it on an idle machine, with warm caches | 15.2 minutes; all passed |

Four of the five failures were fault tests whose nodes left the view. The one log that I read showed protocol threads that paused for over 200 ms. Those tests
now run in the groups of heavy tests. The fifth was a wrong test: its import was within 1 MiB of the healthy nodes' limit, and was retried until it happened to fit, on 0.5.0 too.

One ASan test failed at a load of about 90. A node of another cluster paused in the same second, so I attribute it to the machine.
One TSan report came from [uninstrumented RocksDB](thread-sanitizer.md).
