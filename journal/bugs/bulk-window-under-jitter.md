# Scheduling jitter keeps the bulk window at its minimum (open)

**Found by.** Independent testing on a very busy host (a model): five commits of 40 MB took over 25 s.

**Symptom.** With both followers paused for up to 120 ms at a time, such a commit took 30 s beside small commits, with a median window of 96 KiB. It took 5 s without small commits, and 1.4 s without the pauses. The pressure stayed below 0.27. These are single runs, and that the first five had this cause is inferred.

**Cause.** Beside small commits, `BulkWindow` shrinks if any of the last four outcomes took 10 ms longer than the fastest. A delay that does not depend on the load looks the same as one that the load causes.

**Attempts.** The least of the four delays, at every size or only up to 512 KiB, gave 5 to 9 s in four runs. But it also ignores the stalls that a load does cause, which `BulkWindowTest.OccasionalDelayShrinksItOnlyBesideSmallCommits` forbids. With the second form, on links of 40 and 140 Mbit/s, the small commits' p99 went from 52, 46, 132 and 43 ms to 100, 66, 53 and 61. The host was too busy to settle that cost, so neither was kept.

**Not tried.** Comparing the delays with those of small commits while no node has bulk writes.

**Test.** `test_window_grows_despite_scheduling_jitter`, an expected failure.
