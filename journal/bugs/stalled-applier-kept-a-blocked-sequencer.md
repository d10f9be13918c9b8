# A stalled applier and a partial partition stopped a cluster that had a working quorum

- **Found by** the simulator, in seed 504 of `slow-logs`, after an unrelated change had shifted its timing.
- **Symptom:** the sequencer reached a bare quorum, one of whose nodes logged but applied nothing. It ordered nothing, and its follower never joined the two other nodes in an election.
- **Cause:** a sequencer resigns if its quorum depends on a stalled disk, but only a log write counted as one.
- **Fix:** a node whose applier has spent 10 s in one task reports a stalled disk to its peers.
- **Rejected:** resigning whenever lag blocks the ordering. The same quorum could elect the same node again, and each new epoch would interrupt a catch-up.
- **Cost:** a quorum that needs such a node has no sequencer until it resumes. It could not commit before either.
- **Test:** `StalledApplier`.
