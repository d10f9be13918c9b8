# Overlapping a transaction's disk reads

## Problem

A fiber waits for one block at a time. With data beyond memory, a look-up of a parcel and its events takes two serial
reads, and a query of 50 keys takes 50, although all those keys are known when the request arrives.

## Options

| Option | Verdict |
|---|---|
| Run the later statements speculatively on other fibers | Not built: they share the session, and may call volatile functions or take locks |
| List every request's keys before it runs | Not built: cached data would pay for it, and so would a scan event, whose only disk read is usually its last |
| **List them when a read has missed the caches** | Chosen. Until then, it costs two stores per statement |

The keys come from the plans: scans by equal keys, lists and arrays, and the unique keys of inserted rows, where they are constants or
parameters. That covers the running statement and the Bind messages in the input buffer. Other fibers read them into the block
cache, and the waiting fiber joins those before it continues. So no read is in flight twice, nothing outlives the statement, and
a wrong prediction only wastes a read. A role without the privilege gets no prefetch, because its duration would show whether a key exists.

## Result

One node had 1.5 million parcels with their events, in a control group of 340 MiB, on a busy machine with a shared virtual disk.
Medians in milliseconds, of three alternating runs:

| | Without | With |
|---|---|---|
| `id = ANY($1)` with 50 keys | 7.8 / 5.1 / 6.6 | 3.2 / 2.0 / 3.4 |
| A pipeline of 50 updates, and its commit | 11.4 / 11.5 / 8.8 | 5.7 / 4.2 / 4.1 |
| Tracking, in `evening-sort` at 2,000 writes a second | 2.1 / 2.0 / 1.6 | 1.8 / 1.4 / 0.9 |
| Reroutes there | 7.0 / 5.8 / 4.4 | 8.3 / 5.3 / 3.0 |
| Scan events there | 4.2 / 3.5 / 2.8 | 5.1 / 3.2 / 2.1 |
| Microseconds of the server per write | 346 / 324 / 346 | 337 / 324 / 388 |
| Reads of table files in the whole run | 19,622 / 19,944 / 20,054 | 19,134 / 19,328 / 20,235 |

The writes of `evening-sort` gain nothing measurable, because filters already spare the event's read.

## What failed

The first version relied on every read filling the block cache. But point reads mostly bypass it where it has few hits, so
each prefetched row was read twice: 37,100 to 40,700 reads instead of 34,200 to 34,800. A prefetch now always caches its block,
and a test counts the reads.

## Not done

Only a statement's first 64 keys are prefetched. Rows behind a secondary index, parents of foreign keys, ranges with
bounds, and the later statements of one Query message are not.
