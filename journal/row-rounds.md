# Rounds of a large batch

## Problem

The [sequencer's replay of rows](row-replay.md) needs the whole batch in one request, and finds changed rows by key. An `UPDATE` of 100,000 busy rows, or an upload of
20,000 scans, therefore lost, ran again under a lock, exceeded [that lock's budget](bulk-locks.md) and got 40001. Release 0.5.0 had committed both, and stopped the other writers for up to 3.9 s.

## Invariant

After each round, the workspace is that of running the whole transaction on the round's snapshot. The commit is then an ordinary one from that
snapshot, so no lock and no count of rounds matters for safety. `row_rounds.h` has the three rules. `row_rounds.pml` fails without each of their eight parts.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| What is a row of a scan? | The row's values, as for a join. They would double the memory, and a new row has none | The stored key of its index entry. The same plan reads that one entry, so filters, policies and secondary indexes need no second implementation |
| And a row that the filter rejects? | Recording it. Ten rows out of a million would cost as much as all | It is dropped. Any change within the range makes a new row |
| What did a row write before? | Running it again on the old snapshot, which needs no memory. But that cannot tell which other rows have read its keys | An index in both directions, built from the trace at the first conflict. A quiet table pays only for the trace |
| How are changes found? | Comparing snapshots, which takes time in proportion to the batch, under the lock too | The node's log, as for a revalidation |
| How do staged rows change? | Staging the affected blocks again. With 150 rows in a block, nearly all are affected. Writing a row's current value back in place of a withdrawn write, which would make it a dependency for good | Further sorted runs that override the first, with a marker for a withdrawal. A bitmap withdraws log records |
| Where does the last round run? | On the sequencer. It would need the index, or every range's changes from the conflict index, which has only spans for staged commits | On the origin, under a lock with a budget |
| And its changes? | As fragments, which adds a round trip and the pacing of bulk work to the lock | In the commit's own entry |

The commit used to verify the checksums of all spilled writes before each submission. It now does so once, after the last read that needs it.

## Memory

The trace, the inputs and the index are charged to the pool for writes, and all batches together get half of it. They displace writes, which can spill. A batch that gets no
more stops recording, and is an ordinary statement from then on.
