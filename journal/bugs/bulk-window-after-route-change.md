# A large commit took 30 s after the commit latency had risen

**Found by.** Independent testing of histories, of conflicts and of failures at full size (models).

**Symptom.** After a site was lost, or after one refused `COMMIT`, a commit of 40 MB took 20 to 30 s instead of one.

**Cause.** `BulkWindow` kept the lowest latency of the last 60 to 120 s, and took any excess for a queue. It stayed at one fragment per round trip. A refusal counted as a latency of almost zero.

**Fix.** Only commits are measured. The measurement starts again in each view, and when the window is at its minimum while the measured round trips have risen since the lowest latency.

**Rejected.** Starting again whenever the window has been at its minimum for a while. Two loading nodes would each take the other's queue for the route, and raise it in turn.

**Cost.** The window returns to its minimum at each view.

**Test.** `tests/cluster/resources/test_bulk_window.py`, `BulkWindowTest`, `BulkPacerTest`.
