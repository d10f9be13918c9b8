# Salvaging the only copy

## Problem

One unreadable block in the last surviving node kept the cluster from forming again, because a snapshot needs
every file. The manual's procedure was to copy the readable rows by hand and drop the table. Nobody learned
which rows were gone.

## What a lost block means

A block holds versions and removals, so losing it does more than lose rows. Older runs still hold what it had
replaced. Skipping the block would revive deleted rows and undo updates, silently, and a revived row could
collide with a unique key that has since been reused.

| Option | Result |
|---|---|
| Skip the block | Wrong answers, as above |
| Drop every older row in the block's key range | Correct. But a block of updates to every tenth row would cost ten times its rows, and one of a flush at 400 GB, millions |
| **Drop the older rows that pass the file's key filter** | Chosen. The filter has no false negatives and covers removals, and it passes one in 1,024 other keys. Each plane has its own checksum, so a damaged filter only costs precision |
| Rebuild the range from the retained log | Not built. It would help only for rows written within the retention. Entries after the last flush are replayed in any case |

The removed rows go to a CSV file, and return only through `COPY`, which checks every constraint. So each
remaining row is a current one, and unique keys and checks hold without further work. Foreign keys do not: they
become `NOT VALID`. Deleting the orphans would destroy readable data.

Storage cannot know the keys that only the lost block held. A secondary index does: its dangling entries name
them exactly.

## Where it runs

A replicated `REPAIR TABLE` would need a running cluster, which is what the operator lacks. So salvage is part of
`recover`, which already starts a new history. It works on a copy of hard links, so the operator sees the whole
report before confirming, and one atomic exchange of directories commits it.

## What the tests found

Of 40 seeds that flip up to 20 random bits per file, two were refused, because the damage seemed to reach the
catalog. The first version gave up a whole file when its block index was damaged. Blocks have no length
field, but each ends with a checksum of its offset and contents, so trying every end finds them again. That is
quadratic in the block's size, so the search stops at 72 KiB, and a wider row ends the readable part of such a file.
All 40 seeds then passed.

Online changes were first cancelled in the new cluster's first entry. A crash between the exchange and that entry,
followed by a plain `recover`, would have completed an index with a discarded range. They are now cancelled in the copy.
