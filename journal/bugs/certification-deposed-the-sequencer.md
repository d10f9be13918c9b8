# Parallel inserts of just under 2 MiB deposed a healthy sequencer

**Found by.** Independent testing of the core under load (a model).

**Symptom.** 24 loaders caused up to 8 epoch changes in 10 s on a busy machine, and clients got 57P03.

**Cause.** The protocol thread certifies a write-set in one step, and also sends the heartbeats. With an old snapshot, each of 100,000 keys was searched in up to 64 generations, which took 0.36 s.

**Fix.** Each generation has a Bloom filter. It replaces the shortcut that helped only consecutive keys. The step is shorter but still atomic, so a much slower host can still miss heartbeats.

**Cost.** A 32nd of the conflict index's memory.

**Test.** `ConflictIndexTest.OldSnapshotCostsLittleMoreThanRecordingItsKeys`.
