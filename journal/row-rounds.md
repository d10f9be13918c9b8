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

## Measurements

`live_updates.py true`, three runs of commit 35e938ab on an idle machine of 32 cores, with a profile that predates it. Five nodes carry 25,000 writes a second on the million parcels that the statement updates.
The percentiles cover 15 s. Every run executed the statement once, and passed its data check.

| | Alone | Beside the update |
|---|---|---|
| The statement, s | | 15.8; 9.5; 9.6 |
| Rows replayed | | 294,752; 199,312; 200,132 |
| Small writes' p99, ms | 24; 24; 24 | 35; 48; 43 |
| Their longest wait | 97; 119; 97 | 111; 328; 195 |

The first run committed after its measured seconds, so it lacks the lock. On a loaded machine, rounds of 24,691, 5,719, 993 and 118 rows preceded the lock, and the round under it took 3 ms.
The lock thus lasts about 30 ms, near its limit of one round trip. But each write that meets it, or that is in flight then, needs three round trips: its refusal, its wait, and its
second attempt. That makes the p99 of the commit's second 126 to 187 ms. I had suspected the reads of the overriding runs; they were under 3% of the sequencer's samples.

On a saturated host the fragments travel at the minimum window of bulk work, about 5 MB a second, so a million rows take most of a minute.

## Several uploaders

In that commit, three closed loops of 20,000 scans committed 74,700 scans a second, where none had committed before. But the live writes' median was 149 ms and their p99 586. Each upload
queued for the lock behind another, and then replayed that one's rows while it held the lock. Three changes followed:

- A round that finds a staged commit and over 1,024 rows behind its lock releases it first. After three such locks it keeps the next, so that it cannot starve.
- A batch that is not staged locks exactly its rows, as its retry did before.
- A retry whose lock has exceeded its budget continues with rounds, instead of failing at once.

A staged upload still locks the rows between its keys, because the sequencer certifies those. These uploads were not measured again on an idle machine. On a loaded one, the live p99 was 307 ms before and after.

**A wrong guess.** The first version of the release did not ask for a staged commit. But 25,000 small writes a second can change 1,024 rows while one lock is granted. The update of a million rows then gave
a p99 of 160 and 87 ms, and waits of 545 and 446 ms, which fits four locks in a row. The locks were not counted, and the correction has not been timed.

## Planted bugs

| Rule removed from `RowRounds` | `test_mixed_history.py` fails | A targeted test fails |
|---|---|---|
| An entry that joins the range becomes a row | Yes | Yes |
| A row's log records are withdrawn | Yes | No |
| A replay's new keys are compared with the retained rows | No | Yes |
| A change within another range is a conflict | No | Yes |

## Memory

The trace, the inputs and the index are charged to the pool for writes, and all batches together get half of it. They displace writes, which can spill. A batch that gets no
more stops recording, and is an ordinary statement from then on.
