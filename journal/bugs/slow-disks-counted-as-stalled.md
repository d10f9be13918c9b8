# A cluster whose disks were all slow stopped committing

**Found by.** A review of the cost of the second log sync (a model).

**Symptom.** With syncs of 400 ms on every node, writes got 08007 and 25006 after a few commits. Release 0.2.0 kept committing.

**Cause.** The stall timeout of 0.7 s covered a whole log write, which now has two syncs, and two more if it includes the manifest. Every node reported a stalled disk, so the sequencer had no quorum.

**Fix.** The timeout starts again after each completed sync of a segment or a manifest. A disk that hangs is detected as soon as before.

**Failed attempt.** Counting only the segments' syncs was not enough: the sequencer's probe of an idle disk writes the manifest.

**Cost.** As in release 0.2.0, a sequencer whose syncs take under 0.7 s does not count as stalled.

**Test.** `tests/cluster/storage/test_slow_disks.py`.
