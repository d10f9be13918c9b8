# Tests that depended on the machine

## Problem

Three cases failed at 6427075 on a new, idle machine. Each could have been a defect of the product: a node with a full disk stayed `synced` for 90 s, and a row was visible after its deadline.

## The follower that cannot flush

`test_write_is_answered_while_follower_cannot_flush` fills a follower's memory tables with rows of 1,700 bytes. Sampling the follower's status showed no lag up to entry 22,629, where its applier stopped; it was `catching_up` at the next sample. So the node is right to stay `synced` until then, and the test needed 251 commits a second to reach its trigger within its 90 s.

Its 16 clients were threads that call psycopg's `execute()`. Debian's psycopg calls libpq through ctypes, which releases the interpreter's lock for each of the many calls of a statement, and the threads then spend their time handing that lock over:

| Threads | `SELECT 1` per second, in all |
|---|---|
| 1 | 8,523 |
| 4 | 1,568 |
| 16 | 413 |

The test itself ran at about 580 commits a second on a busy machine, and passed in 36 s. The failure was not reproduced, since no idle machine was available; that the clients were slower still there is an inference.

| Option | Result |
|---|---|
| A longer timeout | Still depends on the clients' speed |
| Larger rows | From 2 KiB they count as bulk writes and are throttled, which is another test |
| One `PQexec` call per statement, and a limit in entries instead of seconds | Chosen. 9 to 11 s. It fails if the applier passes 50,000 entries. A node that has exited or does not answer no longer counts as having left `synced` |

## The row that outlived its deadline

`test_row_expires_within_10_seconds_of_its_deadline` stopped `CLOCK_REALTIME` 1 ms after a multiple of 10 s, where the rounding is largest, and inserted a row. A `ttl` counts from the later of the statement's time and the replica's estimate of the cluster's time. The replica publishes that estimate every 20 ms, as an offset from the monotonic clock, which the test had not stopped. If a publication fell between the stop and the insert, the row's life began up to 20 ms after the test's time, and from 9 ms on that gives a later deadline.

A random pause of 0.2 to 0.4 s before the insert made the control fail in 11 of 20 runs, which is the share of the 20 ms that lies above 9. With a clock that runs, the estimate is the time of the insert, so this was no wrong answer.

The test now stops the clock of the SQL threads alone for the insert, ahead of the replica's. Its limits are unchanged. With the same pause, 20 of 20 controls pass, and 20 of 20 cases with a changed `ttl` still fail as expected.

## Sleeps

Most sleeps in the cluster tests are the duration of a fault, or give a wrong behaviour time to appear. A slow machine makes those tests weaker but does not fail them, so they stay. Three stood for "the other statement is blocked now", and became `wait_for_blocked_statement`. One row had to violate a check 100 ms after its insert, and now does so after 1 microsecond.
