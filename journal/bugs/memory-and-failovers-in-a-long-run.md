# Suspected: slowly growing memory, and failovers without a fault (not shown)

- **Found by** a review of this journal (a model). Earlier runs had extra epochs without a known cause, and memory that
  grew for 19 minutes or passed the budget after a site's loss. No run on the present storage engine had lasted an hour.
- **Attempt:** one hour of `evening-sort` on commit 830b82b: five nodes on one machine, the emulated network, 25,000 writes a
  second, 10,200 connections, 2 million parcels and a `memory_budget` of 900 MiB. East was killed for 1 minute, killed for 10
  (it then needed snapshots), and cut off for 1. The data check and `verify` passed.
- **Memory:** the three nodes that ran throughout had 685 to 740 MiB resident after 15 minutes, 745 to 780 after 42 and 743 to 772
  after 60. The highest peak of any node was 834 MiB. Descriptors followed the connections.
- **Epochs:** 21 extra ones in the first 14 minutes, and none in the other 46, which had all three faults. The machine had three
  times more runnable threads than cores throughout. At minute 15 the cluster got a higher scheduling priority, and nothing else
  changed. In the two failovers that were examined, the sequencer's links had fallen silent and returned within tens of
  milliseconds. So a sequencer that is denied its processor is replaced, as documented.
- **Wrong guess:** that `nice` had given the cluster priority from the start. The kernel's autogroups make it count only within one session,
  so the five nodes and their clients together had the share of one other process. 530,217 writes failed in those 14 minutes, and 167 later.
- **The extra epoch of each benchmark run** is the handover from the node that ran `init` to a central one, a second after the start.
- **Fix:** none needed. No test runs for an hour; `measure.py soak` repeats the load without the faults.
