# Large transactions

## Problem

At first a write-set was always one log entry, of up to 236 MiB. A test just below that limit took a
three-node cluster out of service for 3 s and five epochs. The sequencer's protocol thread certified
the write-set and copied it four times in one step, sent no heartbeat for over 2 s, and was replaced;
the origin then submitted the same write-set to the next sequencer.

## Options

| Option | Result |
|---|---|
| Scale the disk's stall timeout with the size of the write | Wrong guess: the protocol thread was the cause. Kept, because a 16 MiB entry is still possible |
| Lower the limit to 64 MiB and drop one copy | Failed 1 of 4 runs on a busy machine, and refuses ordinary bulk loads |
| A contiguous run of fragment entries | Not built. Blocks all other commits while it replicates: 8 s per GiB and link |
| Interleaved fragment entries that appliers hold in memory | Not built. A restart or a snapshot between the fragments and the commit loses them |
| **Fragments as ordinary expiring rows, and one small entry that names them** | Chosen |

As rows, fragments need nothing new from the log, failover, snapshots or recovery, and those of an
abandoned transaction expire. The cost is that storage writes the bytes twice.

The sequencer never sees the keys. It certifies at most 1 MiB of ranges that cover them; if those
conflict, the origin checks the exact keys against stored versions and submits again. It then empties
its conflict index, so each transaction in flight is revalidated at its origin, as after a failover.

## What remains

Apply is one step in the global order, so later commits wait for it, and it needs memory for the whole
write-set. Removing that wait needs rows that are written ahead and made visible by one entry.
