# Running implicit transactions again

## Problem

The busiest depot counter gets 270 updates a second, and certification admits one per round trip,
about 50. Counters are 2% of writes, so they decide the p99. The server has to run a losing
transaction again, on the sequencer, after it has already produced the replies of the first run,
interleaved with ParseComplete, BindComplete and RowDescription.

## Options

1. **Keep the client's raw messages and replay them.** Simple, but the sequencer would need the
   session's prepared statements and a copy of the protocol layer. Not built.
2. **Buffer messages until Sync, then decide where to run them.** It saves the first run on a hot
   key, but the keys are known only by running. Not built.
3. **Log each statement with its range in the output buffer.** A rerun replaces those ranges and
   keeps the bytes between them. The sequencer receives texts and values and returns values, and
   knows nothing of formats. Chosen.

If a rerun fails at statement *k*, the output ends there. The client then believes that its later
Parse and Close messages were skipped, so those are undone too.

## What went wrong

- **Parse must not take the snapshot.** asyncpg sends Parse and Flush, and Bind whenever the
  application gets to it. Parse therefore uses a temporary snapshot.
- **Confirming a violation can starve.** On a hot row with a CHECK constraint, the reads are stale
  at every confirmation. The second attempt runs on a linearizable snapshot, whose errors need no
  confirmation.
- **Violations were confirmed twice,** by the table layer and by the session: two barriers for each
  resend, which is 1% of the main job. The table layer's also turned a stale violation into 40001
  before the session could rerun. A deterministic test found it.
- **Reservations and forwarding do not mix.** The transaction layer reserves a key for a client that
  keeps losing. Passing the retry state to every transaction looked harmless, but a forwarded
  attempt never releases the reservation, and other writers wait for it to expire. With 64 clients
  updating one row and inserting into a serial table, on one node of a busy machine: 31 transactions
  a second before, 8,162 after, one run each.

- **A resend cost two round trips.** One that reaches a node before the original is applied there
  loses certification, and was then forwarded only to fail with 23505: 0.4% of all writes, which is
  enough to set the far site's p99. The rejection is itself an entry submitted after the request
  arrived, so it serves as the barrier of a local rerun. Only a rerun that still writes is forwarded.
  A `snapshot_too_old` from a change of epoch has no entry of its own, and is no barrier.

- **Any schema change stopped forwarding.** Parse trees are not sent, and the sequencer declined if its
  catalog version differed, which guaranteed the result types in one comparison. On separate machines,
  with ten changes a second to an unrelated table, a failover tipped the three hottest counters into a
  state that lasted 8 minutes: each request was planned a round trip or more before it arrived, was
  declined, lost locally and was planned again, and 35% of the updates waited over 10 s. The request
  now carries its result types. Only enum values still need the same catalog.

## Option 3 was wrong for the origin

A log of bound statements repeats only the last step of a request. Everything that had been computed
before that step survived from the discarded attempt:

| Survivor | Result |
|---|---|
| The arguments of `EXECUTE add_item(currval(...))` | 24 to 93 of 100 rows referenced no parent |
| `lastval()`, the state of `random()` | 501 was stored instead of 1 |
| Decoded enum parameters, inferred parameter types | The wrong label after a rename |
| RowDescription | A false 0A000 after `ADD COLUMN` |

Logging each of these too would have fixed the four that were known. The origin now uses option 1: it
restores the session and handles the client's messages again, so a later attempt has no code of its
own that could differ from a first one. The state that functions change is one struct,
`SessionVariables`, and the restart point copies it. The last message of a request is still in the
input buffer when the conflict arrives, so a Query message is never copied.

`setval` cannot be undone. It used to commit a value computed from stale rows, and then once more per
attempt. It now restarts its transaction on a linearizable snapshot first, or confirms the reads in a
block, and forbids any later restart.

`nextval` repeated values because `RESTART` removes the old counter, which a snapshot with the old
definition then recreated from its start. The transaction that reserves a block now certifies that
the definition is the caller's. A node could also still hand out its old block while it lagged, so a
transaction that draws a value is certified even if it writes nothing. That costs a round trip only
for a lone `SELECT nextval(...)`.
