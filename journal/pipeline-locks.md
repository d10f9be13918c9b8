# Requesting a pipeline's locks together

## The problem

A driver sends a batch of updates in one flight, and PostgreSQL answers it in one round trip. In a `READ COMMITTED` block, each statement took one to the sequencer.

## Options

| Option | Verdict |
|---|---|
| Run all statements speculatively, and lock their keys at the end | A changed row would withdraw many results, and an error would belong to an earlier statement |
| One request for all predicted keys | The sequencer releases whole requests, so one wrong key or one holder would cost them all |
| One request for each statement, submitted together | **Built.** A statement runs as before, and only finds its request already under way |

## The design

`predict_reads` gives the keys of each buffered execution of the same prepared statement. The running statement's real request shows which of them need a lock, and in which mode.

The invariant: a statement uses a request only if that has exactly the keys and modes which it would have requested, and no statement waits for a holder while later ones' requests exist.
So those requests do not wait, and every other request, rollback or repeated run releases them first.

- **A grant is still the statement's barrier,** because the statement had arrived before the request was submitted.
- **The requests accept early grants.** Otherwise a batch of five would take 13 ms instead of 5 in the sequencer's site. A read that is unchanged since the first statement's snapshot is unchanged since a later one.
- **Only a `Bind` with its `Execute` counts.** A client that binds a portal and stops would otherwise hold a row that it never writes.
- **One wrong prediction ends them for the block,** since each could waste 255 requests.

## Measurements

A block with psycopg's `executemany` of 50 updates, on five nodes and the emulated network, at a load average of about 30. Median milliseconds of five blocks, in one run each.

| | Central | East | West |
|---|---|---|---|
| Before | 44 | 675 | 1,081 |
| The first build | 45 | 670 | 1,079 |
| With `MessageReader::read_ahead` | 19 | 43 | 68 |

The first build passed its tests, which sent a batch with one system call. psycopg sends each execution in its own TLS record, and a read returns one record, so no later execution was ever in the buffer.
The first execution still arrives alone, which costs a second round trip.
