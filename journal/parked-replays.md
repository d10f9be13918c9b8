# Replays that wait on the sequencer

## The problem

One row takes 45,700 increments a second alone. Beside blocks that read and write it, 1,000 a second had a p99 of 5 s,
and stayed slow for 8 s after the blocks had stopped. Such a block nearly always loses, and then holds
an implicit lock for a round trip. A blocked increment returned to its origin, waited for the holder, and met
the next one. It then queued for a turn of its own, which cost everybody behind it another round trip.

## Options

| Option | Verdict |
|---|---|
| Certify by column | Removes this case, but not a reroute, which reads the counter |
| Let increments pass an implicit lock | The block then never wins |
| A turn at the front of the queue, taken by the origin | Still a round trip of idle row between two holders |
| The sequencer keeps the replays, and takes one turn for all of them | **Built** |

## The design

A replay whose written key is locked joins `ParkedReplays`. The first of a key requests a turn, which waits only for
the current holders and precedes every waiting request. Its grant resumes all of them, and the last one to
finish ends it. A later replay with the same contended key joins without a first run. The turn is in no report, so
it costs no log entry, and a new sequencer does not inherit it; the origins submit their requests again.

Parking changes only when a replay runs. Each run is still certified and held against the locks.

- **Neither side starves.** Each holder is followed by one batch. A turn ends after 100 ms even if its replays are slow.
- **Timeouts, cancellation and deadlocks** need no second implementation: after 100 ms the replay returns to its origin,
  and waits there as before. That is below the 250 ms for which a cancelled commit awaits its outcome, so the client gets 57014 and not 08007.
  A replay whose session holds a lock is never parked, so deadlocks are still found at once.
- **Memory.** Parked requests count in the replay queue's limit, and may take half of it.

Behind holders of more than 100 ms, increments still queue for turns. A longer wait would need a message that withdraws a request.

## Measurements

Three nodes on the emulated network, the `test` build, a machine with a load average of 60 to 110 on 32 processors; one run each.
One row gets 1,000 increments a second. Each column is a period of 4 s.

| Blocks a second | 0 | 10 | 20 | 40 | 60 | then 10 |
|---|---|---|---|---|---|---|
| Increments' p99 before, ms | 60 | 75 | 171 | 1,459 | 6,373 | 6,291 |
| With parking | 33 | 39 | 43 | 45 | 46 | 41 |
| Blocks' p99 before, ms | | 136 | 165 | 1,969 | 8,201 | 5,878 |
| With parking | | 138 | 137 | 183 | 772 | 403 |

`evening-sort --parcel-exponent 0.9` at 25,000 writes a second for 10 s:

| | Scans' p99, ms | Failed scans | Reroutes' p99, ms | Failed reroutes |
|---|---|---|---|---|
| Before | 2,179 | 216 | 5,964 | 49 |
| With parking | 155 | 0 | 5,014 | 18 |

In the second run the depots' counters had a p99 of 150 ms too, so the scans' figure is probably the machine's. The
busiest parcel gets 41 reroutes a second, each of which reads the row and so needs a round trip of its own. At that run's median commit time of 29 ms,
that exceeds the row's limit.
