# A start validates before it deletes

## Problem

One flipped length byte in RocksDB's MANIFEST made a start delete every table file. RocksDB takes a record
that runs past the end of the file for a torn tail, and removes the files that the remaining records do not
list. The node then found an empty storage before its log's base, and reset the log too.

## Every path that deletes at a start

| Path | Before | Now |
|---|---|---|
| Unlisted table files | Deleted | Each file's footer has its last sequence number. It is deleted only if it is incomplete, or the log can replay through that number |
| Other `database-N` directories | Deleted before the current one was opened | Deleted once the current one is valid and the log continues it |
| Log segments before a gap, or after a damaged batch or header | Removed or truncated | Linked or copied to quarantine first |
| Segments newer than the log's manifest, as in a copy of a running node | Removed as leftovers | Damage if they hold a batch, because a segment is listed before it gets one |
| A log that does not continue the storage | Reset | Linked to quarantine first, unless a later snapshot supersedes it |
| `temporary/` in a directory that no node has used | Emptied | Refused |

The only node of a cluster refuses to start in each case, because it has no peer to rebuild from.
`quorate recover` is the explicit way to go on with a damaged log.

## Options

- **Stricter RocksDB options.** No option detects a truncation at a record boundary, which is a valid older
  MANIFEST. Only a second witness does, and the log's base already is one.
- **A read-only pass over both stores before the real start.** It would read the log's tail twice, up to a
  gigabyte. A callback before each repair, `LogOptions::prepare_repair`, costs a sound start nothing.
- **Quarantine the whole log for any damage.** Hard links would pin 64 GiB for one bad byte. Only the files
  that the repair destroys are kept.
- A joiner that empties its storage to make room also leaves a log that continues nothing. Keeping that log
  would defeat the purpose, so the flag file `discarded` tells the two cases apart.

## Unreadable blocks

EIO was an internal error, so the node exited, started, read the same sector and exited again. It now counts as
damage, like a wrong checksum. Treating it as final would be worse than the loop: one outage of shared storage
would make every node quarantine its data. So the read only writes `DAMAGED`, and the next start reads the
named file again and rebuilds only if that fails too. The node restarts itself only while all its peers are
synced, because it counts in no quorum during the rebuild.

## A mistake

After a merge with other changes, the validation passed a read-only mode to a function that dropped it, and so
deleted the files itself. The test that lists the files before and after a refused start caught it.
