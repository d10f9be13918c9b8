# Parallel scans

## Problem

A scan used one thread, which alternated between reading 256 KiB and passing single rows through six
layers. On 480 million events, `count(*)` did 2 to 3.6 million rows a second and `GROUP BY` 1.6 million, at
5 to 13% of the disk's rate. `verify` read 88 MB/s. Index builds had a thread pool and a key bisection of
their own, and the sampler had a second bisection.

The limits on 8 processors: a disk of 1,000 MB/s delivers 75 million compressed events of 13 bytes a
second. That leaves 107 ns of processor time per row before the processors limit a scan instead.

## Who reports errors

| Option | Outcome |
|---|---|
| Parallel plan nodes, chosen by the planner, as in PostgreSQL | Not built. A cached plan of a once empty table would stay serial, every function would need a safety label, and rows, errors and float sums would depend on timing |
| A thread-safe `Transaction` | Not built. Every point read of a small write would pay for it |
| Speculative workers | Chosen |

The session starts each scan itself, and hands the rest over when it has seen how much work an entry
causes. Workers run copies of the operators on a reader that has only the snapshot. The session takes
their results, and their reads, in key order. If a worker throws anything, the session scans that range
itself. That one rule covers errors, the transaction's own writes, catalog look-ups, results that exceed a
worker's memory, wide rows, and subqueries that nobody has computed yet. Repeated failures double the
session's share, so a query that workers cannot run wastes a logarithmic number of ranges.

It also makes batches cheap. A worker may evaluate a filter over 128 rows before the next step, because
it does not matter which error it meets first. A batch is an array of ordinary slot frames, so the
evaluator and the decoders are unchanged.

Sums of floats and intervals, ordered and `DISTINCT` aggregates have no exact partial state. Workers
group their inputs into arrays, and the session adds them in order. That keeps results reproducible, at
the price of one serial step per value.

## Threads

Lanes are fibers on event loops of niceness 10, not threads. A step of an index build waits for its
commit and a scan for the disk, and neither may hold a thread meanwhile. Two lanes per thread are the
read-ahead: one computes while the other's read is in flight. No asynchronous read was added to the
cursors, so a scan that stays in the session still waits for each read.

## Results

Elapsed time divided by PostgreSQL's, with 8 workers each: the geometric mean, and the highest ratio. The
load average was 30 to 120, and it slows the workers more than PostgreSQL's, so small differences mean
nothing. Each row holds several changes, and the steps were not timed one by one. First runs are in bold.

| State | `aggregates`, 12 | `reports`, 69 | `audits`, 58 |
|---|---|---|---|
| Workers, and batches up to the cursor | **1.05; 2.1** | **1.05; over 350** | |
| Batches in aggregates, merges in the planner, common terms of `OR` | 0.69; 1.2 | 0.68; 4.0 | |
| Compressed blocks; faster sorts, `LIKE` and numeric sums | | | **0.45; 38** |
| Only the needed columns decoded, larger lanes, borrowed arguments | 0.48; 0.95 | 0.35; 1.5 | 0.32; 1.8 |

With compressed blocks, decoding is half of a `count(*)`: every key is rebuilt, although nothing reads it.
Counting a block's rows without that needs to know that no other run overlaps it, and was not built.
With 50,000 groups, merging them in the session takes a third of the processor time and most of the
elapsed time. Partitioning that merge is the next step there.

An index build gained little from 16 partitions: 2.3 million rows a second, against a target of 3. On a
busy machine an entry cost 680 ns in the workers, 370 in the flush, 300 in certification, 270 in merges and
240 in the applier, and three of those are single threads. A third of the flush is the row cache, which no
such entry needs. A large gain needs sorted runs that bypass certification.

## Wrong guesses

- **A wrong answer.** A look-up's reset emptied its hash table but left it marked complete, which no
  serial run could notice. Workers borrowed it before the next execution had opened it, and a prepared join
  lost every match. A fuzzer that repeats its statements found it.
- **Each worker built its own hash table.** An anti-join read 3 million rows 16 times and took 4.3 s,
  against PostgreSQL's 0.29. The session now builds large tables, and lends them.
- **The cheapest index is not the best first input.** A covering index on a random code saved 30% of the
  scan, and turned the merge with the next table into a million random probes.
- **Projecting the work ignored `LIMIT`.** A page of 50 rows built a table of 67,000 rows for the probes that
  the whole scan would have made: 30 ms against 0.8.
- **A result does not always shrink with its range.** With 3,600 groups and 2 MiB per lane, the ranges shrank
  until they no longer reduced anything: 640 ns per row, and 3.5 million rows a second. Aggregates now get
  four times the share, and memory goes to larger lanes before second ones.
- **Fibers do not share a thread fairly.** A check with a very slow expression took all eight threads, and
  a second change beside it finished about 10 s later than before. An online change now uses half of them.
- **Virtual calls were not the largest cost of a row.** The profile was full of 24-byte copies of values that
  had just been written in parts, which the processor cannot forward. Batches put a loop between the write
  and the read.
- **`(a.k = b.k AND ...) OR (a.k = b.k AND ...)` was a cross product:** over 6 s against 17 ms.
- **Skipping JSON containers without branches gained nothing.** In two alternating runs on a busy machine, a
  containment test went from 478 and 434 ms to 398 and 406, and a sum of nested fields from 258 and 283 to 597
  and 496. It was dropped. `jsonb` is stored as text, and only a binary form would close that gap.

## A set of shapes that nobody had tuned for

`billing` has 94 queries, written before any was run. The first run had a geometric mean of 0.62, at a load
average of about 60. Each time is the best of up to six, in milliseconds, with 8 workers on both servers. Each row is one change.

| Query | Cause | Before | After | PostgreSQL |
|---|---|---|---|---|
| Filter above a set function | SQL functions were not inlined | 1,787 | 0.1 | 0.4 |
| Predicate function | The same | 283 | 0.5 | 0.7 |
| Price function | The same, which also kept the scan in the session | 495 | 123 | 357 |
| Twenty alternative keys | At most 16 alternatives used an index | 202 | 0.1 | 0.5 |
| Latest of a union | `max` used an index only directly above a table | 41 | 0.1 | 0.3 |
| Filter chosen by a `CASE` | A constant condition was not decided | 16 | 0.1 | 0.3 |
| `~ '^prefix'`; `starts_with` | Only `LIKE` gave a range | 30; 26 | 0.2; 0.2 | 0.7; 0.6 |
| Existence with `HAVING` | One probe, of the largest customer, was projected onto all 500, so a million rows were hashed | 271 | 18 | 25 |
| Moving mean of numerics | Each frame was summed again | 1,921 | 507 | 711 |
| Five fields of `jsonb` | Each field parses the text again. See below | 80 | | 26 |
| `FETCH FIRST ... WITH TIES` | The session sorted all rows. See below; later runs took 216 to 481 | 183 | | 95 |

Wrong guess: that a join of an integer to a numeric was not hashed. Three forms of it were at 0.4 to 1.2 of
PostgreSQL's time before any change. All the large ratios were missing rewrites, and none a slow operator.

Inlining happens in lowering, not in analysis, so stored views keep their calls. The plan lists the
inlined functions, because it is shared between roles and each needs `EXECUTE`. A function that an index
uses stays a call, or the query's expression would no longer equal the index's.

## Ties, and fields of `jsonb`

A sort directly below `WITH TIES`, with exactly its keys, now drops the rows past the last tie, on the workers too. The usual bound could not be used: it also reaches a subquery's sort by
more keys, which would drop tied rows.

A member look-up follows brackets and quotes 16 bytes at a time, by bit masks, and no longer calls `memmem`, whose preparation took longer than a small document.

Time divided by PostgreSQL's, with literals and with parameters. Both versions ran at once, at a load average of about 70, so small differences mean nothing.

| Query | Before | After |
|---|---|---|
| Ties, 400,000 rows, 8 workers | 1.1, 1.1 | 0.7, 0.4 |
| Five fields, the same | 2.7, 2.7 | 2.0, 1.8 |
| Five fields, 200,000 rows, processor time without workers | 8.1, 5.5 | 2.2, 1.9 |
| Field totals, the same | 3.5, 2.4 | 1.2, 1.0 |

In the last two rows PostgreSQL's own times doubled between the runs. Quorate's fell from 120 to 66 ms and from 66 to 39.
