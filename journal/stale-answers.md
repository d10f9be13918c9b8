# Writes on a lagging snapshot

## Problem

A node may lag, and a write runs on its snapshot. Certification was meant to catch that, but it was
decided operator by operator: a scan was certified only under `SERIALIZABLE`, a unique check always,
and only errors of class 23 were confirmed. With one node 200 ms behind, writes returned `UPDATE 0`
for an acknowledged row, `MERGE` inserted a duplicate, and `100 / v` failed on a zero that was gone.

## Options

| Option | Cost | Verdict |
|---|---|---|
| A barrier before every write | A second round trip for every write | Not built: it doubles the wait that matters most |
| Mark each scan of a writing plan as certified | None | Rejected: it misses `CREATE TABLE AS` and `SELECT setval(...)`, whose plans only read, and the next such case |
| Let the transaction decide by the *command* | The weaker levels record their plain reads too | Chosen |

Everything that writes already had to call `require_certification()`, or it could commit outside the
primary component. That call now also certifies what the command has read so far and what it reads
later. Forgetting `begin_command()` certifies too much, never too little.

Errors are confirmed in one place, around the handling of a protocol message, for every error of a
transaction that has a write statement. The list names the six classes that cannot depend on a
snapshot, so a new error is confirmed unless somebody shows that it need not be. A list of the
classes that *can* was the first idea, and it was wrong at once: `INSERT has more expressions than
target columns` is a syntax error that depends on the catalog.

"No row" is more than a count of zero: `WHERE id IN (1, 2)` can miss one key, and
`ON CONFLICT DO NOTHING` can skip a row for a conflict that is gone. Inside a block each of these
costs a round trip. An autocommit statement pays nothing, because its commit confirms it, unless the
client asks for the result first with Flush, `BEGIN` or `ROLLBACK`.

## What it costs

Under `SERIALIZABLE`, which `evening-sort` uses, the read-sets are as before.

At the weaker levels an `UPDATE` that scans a busy table now conflicts on rows that it rejects. An
autocommit statement loses that way once: its second run is on a snapshot from after the statement
began, where a later change of a rejected row is a phantom that these levels allow.

## Skipped rows of the block itself

A statement that read one of its block's writes confirmed all of the block's reads, so thousands of them took
quadratic time. Recording which reads each write depends on would not help after one large statement, and
following the log needs an index of the read-set. But the answer is not stale at all: the row exists because
the block wrote it, and the commit certifies the reads behind that write. So such a statement now confirms only its
own reads. The test counts compared rows: 12 for each statement of a block with 20,000 keys.
