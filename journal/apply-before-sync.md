# Applying before the local sync

## Problem

A node applied an entry once it was stable *and* in its own synced log. So its clients waited for every stall of its disk,
although a quorum of other disks held their commits. The applier also wrote the `stable` file, which can wait for the file system.

## What relied on the log holding all that is applied

| User | Now |
|---|---|
| Recovery, which resets a log that ends before the storage | The storage has a flush limit, the synced position. Checkpoints, and so snapshots and backups, wait for a flush |
| Revalidation and commit timestamps | Read the batch cache first. It also takes stable batches that are queued behind the running write |
| Readers of the log, during a truncation | Nothing is applied ahead while a truncation or reset awaits the disk, so the disk's log is always a prefix |
| The archiver | Gets the log up to its end, if that is in the applied epoch. It would otherwise starve on a node that is always ahead |
| A full disk | Its log is suspended, a flush frees the disk, and the flush now waits for the log: a deadlock. No write is suspended until the applied entries are synced |
| A stalled disk, which must make the node refuse clients | Applying ahead ends with the stall timeout |
| A clean stop | Waits for the sync. If that times out, the last flush fails and the next start replays |
| Reads after a restart | A node serves only after it has applied the view that admits its new process, which follows everything it had applied |
| The restart rule | Only a synced node applies ahead, and it is confirmed. Below cluster version 4 nothing changes |
| `quorate recover` | A survivor that crashed may lack the last commits of its own clients. This is the one cost |

The simulator checks each flush against the node's synced batches, and finds a planted bug at its second seed.

## Result

Five nodes on one disk stall together, so this machine can show little. At 60,000 writes a second, switching it off changed
nothing (west's p99 27.0 ms against 27.5). In one noisy run at 120,000, west's slowest 1% waited 51 ms for the log without it and 7 ms with it.

A preloaded library made the syncs of one east node take 100 ms, at 5,000 writes a second on tmpfs. Three alternating runs, with the data check:

| That node's clients | p50, ms | p99, ms |
|---|---|---|
| Before (8ca1328) | 170 / 170 / 172 | 387 / 385 / 387 |
| Now | 14.9 / 15.9 / 15.8 | 19.2 / 22.8 / 23.2 |
| Now, on its neighbor | 14.9 / 15.9 / 15.9 | 19.5 / 23.3 / 23.6 |

## What failed

I first left the stable position to the next frame and to a background write every 25 ms, reasoning that nothing within the fault
model needs it. A test outside the model does: a node that is killed right after a commit must report diverged logs, not
truncate the entry. The position is now also in the runtime record, on tmpfs, before any client is answered.

## New segments

Starting a segment took four more syncs, every 4.6 s at the peak and on every node.

| Option | Verdict |
|---|---|
| Larger segments | Only rarer, and recovery reads a whole one |
| Write the header in advance | It needs the end of the previous segment |
| Header and first frame in one sync | A torn header before a complete frame would look like a lost write |
| **Make the name durable in advance, and mark it as prepared in the manifest** | One more sync. A missing or corrupt file is still damage |

Three mistakes were found before it was used. A promise in the closed segment's frames was in no manifest, so the header now
carries the metadata. A header that extended a tiny file looked like damage after a power loss. And the first version stored the manifest
that recovery had left in memory, which lacks the active segment, and so lost entries silently. 3,000 seeds of the log's crash test passed;
the simulator showed it as one seed in 6,000 that did not replay. The gain was not measured alone; by arithmetic it is 2 ms for 0.1 to 0.3% of the commits.

## Pacing by the sync latency

Flushes and merges run at a quarter of their rate while the mean sync of the last 25 ms exceeds 1.5 times the usual one plus 0.3 ms. Their backlog still
lifts the limit. On the quiet disk this changed nothing (27.5 ms either way). With 2.4 processors of steal it gave 38.6 ms against
40.4, within that run's noise. It has not met a disk that throttles.
