# Replaying before the first conflict

## Problem

A write that loses certification takes a second round trip. If 0.5% do, the p99 is the p99.5 of the others, and from 1% on it is two round
trips, whatever the pipeline does. The share grows with the rate and with the latency.

[Hot keys](hot-rows.md) cover a row that its node writes about once a second: the 65 busiest of 3 million parcels. By arithmetic
on the Zipf distribution, the others still cost 0.34% of the writes at 60,000 a second, half of that among the next thousand.

## Options

| Option | Verdict |
|---|---|
| A longer lifetime of hot keys | The thousandth parcel has a conflict every four minutes on each node, so it is learned too slowly |
| Share conflicts between nodes | Five times faster, still too slow |
| Send every write-set with a replay request to fall back on | Every write would pay for the encoding and the bytes |
| Count each node's writes per key | A cache miss per key, for a fifth of the information |
| **Mark a row that a transaction finds recently written** | The read already has the row's version |

*Recently* is ten times the last conflict's distance from snapshot to rejection, in entries. One client that updates its own row would
pass that test forever, so each real conflict permits at most 64 such replays, and one per 32 entries of the log. Only implicit
transactions take part, and the marks do not affect locking.

## Result

Switched within one run on 3 million parcels, in the west:

| | Conflicts, % | Replayed, % | p99, ms |
|---|---|---|---|
| 60,000/s, without | 0.76 | 2.5 | 28.1 |
| With | 0.57 | 7.3 | 27.5 |
| 120,000/s, two runs, without | 1.03 / 1.00 | 4.1 | |
| With | 0.70 / 0.61 | 11.0 | |

The p99 at 120,000 was set by queues for the processors, and varied more between repetitions than between variants. The remaining conflicts
include resends, which need no second round trip, and reroutes, which cannot be replayed. At 60,000 a second, 0.21% of west's writes
took over 40 ms. The replay thread stayed at 3 us per write.

## Batches

A transaction with a [batch](row-replay.md) takes no part. One recent row among 3,000 used to send the whole statement to the replay thread, for the credit of one small write.
The results were right. It showed as tests of row replay that counted no replayed row, whenever an earlier test's conflict had left credit. Larger rows in those tests only hid it,
since writes above 256 KiB are never replayed as a whole. A batch whose recent row does change now takes a second round trip. Neither that cost nor the gain has been timed.
