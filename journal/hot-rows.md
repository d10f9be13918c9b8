# Hot rows and starvation

[replay.md](replay.md) describes what has replaced the forwarding and the merged increments below.

First-committer-wins allows one commit per row per round trip, about 60 per second, and the site
nearest to the sequencer wins them. The busiest depot needs 270 per second.

Figures are from five nodes on the emulated network (12, 20 and 30 ms, 0.1% loss), one run each, on
a machine with a load of 60 to 100 from other work. That inflates waits, but not the counts.

## Implicit transactions: run them on the sequencer

A forwarded transaction needs the state after everything ordered so far. Maintaining that on the
ordering thread would tax every commit, so the rerun thread indexes the unapplied commits itself, in
the same tree that storage uses, and only when it has a request. Versions at or before the storage's
snapshot are ignored, so the index may have gaps, and an idle rerun thread has nothing to catch up.
Its write-set is certified like any other, so a stale overlay costs a second run, never a wrong row.

Under `evening-sort`, keeping that index was 70% of the rerun thread, and 30% was page faults alone:
it grew to 32 MiB and was then replaced. It is now rebuilt in the same memory, usually at 4 MiB.

The catalog cache needed care: an unstable schema change at sequence number N can be replaced by
another at N after a failover, so snapshots with one in their overlay report no catalog version.

Forwarding only after a loss would cost most depot updates two round trips, and they are 2% of the
writes, so they would set the p99. A key therefore stays hot for as long as its node writes it every
3 seconds. A longer lifetime would, by arithmetic on the Zipf distribution, send thousands of lukewarm
parcels per second through the one rerun thread.

`quorate-bench hot-row --rate 10000`: 10,016 updates per second, no abort, exact total, with a median
wait of 28, 25 and 38 ms in east, central and west.

## Transactions opened with BEGIN: reservations

They cannot be rerun, so someone else has to wait.

| Option | Why not |
|---|---|
| Abort the competitors | An abort without a winner breaks "exactly one commits" |
| Hold competing write-sets on the sequencer | Puts a wait queue and timers into the ordering protocol |
| Reservations as log markers, obeyed by each origin (chosen) | |

The choice keeps them advisory: a lost or late one changes no verdict. There is no handshake to drain
write-sets already in flight. The owner may lose to them once more, and keeps its turn.

Ten clients, two per node, each looping `BEGIN; UPDATE; COMMIT` on one row for 10 seconds:

| Commits per client | East | Central | West | Total | Longest time without a commit |
|---|---|---|---|---|---|
| Without reservations | 41 | 107 | 0 | 589 | the whole run |
| With | 36 | 38 | 29 | 353 | 1.6 s |

One 200 ms transaction in the west, against 300 implicit increments per second:

| | Long commits | Implicit commits | Longest implicit wait |
|---|---|---|---|
| Without reservations | 0 of 45 | 3,043 | 0.05 s |
| With | 7 of 44 | 2,075 | 0.5 s |

Fairness costs 40% of a contended row's throughput, because a turn includes the markers' round trips,
and it makes others wait for the long transaction, as a lock would. That is why it starts only at the
fourth loss in a row.

[starvation.md](starvation.md) has what these reservations missed.

## Merged increments

The same ten clients with `quorate.merge_increments = on` committed 4,902 transactions without an
abort, limited only by their round trips. Increments are not a new kind of log entry, which would have
made applying depend on the schema and on reading the old row on every replica. The rerun thread
adds them to the latest row and orders an ordinary row image.

"The result was never observed" needed no new bookkeeping. In a serializable transaction every
observation is already a certified read, and such a read conflicts as usual. The increment's own
look-up certifies only that the row exists.
