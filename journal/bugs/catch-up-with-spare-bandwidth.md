# A node with spare bandwidth did not catch up, or fetched the same entries again

**Found by.** `test_node_catches_up_over_link_with_spare_bandwidth`, which failed now and then on a busy machine, and independent testing of failures at full size (a model).

**Symptom.** With 10 MB/s of writes and a link of 17 MB/s, a node that had been down for 15 s fetched 834 MB in a minute and still lagged. A cut of 0.75 s could cost 1 GB of replies. With 12 Mbit/s of writes on a link of 20, a node never became synced.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A stream that the sequencer had stopped or restarted still delivered its queue. The joiner took those entries for missing. Each arriving batch invalidated its fetch, and the donor answered every repetition in full | No fetch starts while live batches continue the log, and a fetch stays outstanding when they pass its start |
| A reply did not end where the live stream began | `BoundedFetchRequest` names the end |
| A redundant reply delays the stream, and after 200 ms without progress the joiner fetched again (from reading) | Once the stream has overtaken a fetch, entries that were sent live are not fetched for 2 s |
| A catch-up lost its priority after 2 s without a reply, which is when it starves (from reading) | It keeps the priority until the node is synced |
| The stream's window could not fall below 128 KiB, which overflows the buffer of a slow link. The constant delay of that full buffer passed for a longer route, and its loss raised the parity | After an overflow at that minimum, the stream sends single packets, like a transfer. Heavy loss never raises the base delay, and loss behind a long queue does not count for parity |
| Discarding the messages for an unreachable peer reset its queue's limit to 64 MiB | The limit stays |

The changes were measured only together. On a machine with 32 cores and a load of 80, the released programs failed 1 of 12 runs of that test, and the others took 54 to 77 s, of which 20 s are fixed waits and 22 s the minimum for the transfer. With the changes and a load of 140, 12 runs took 50 to 53 s, and 20 later ones at a load of up to 114 took 49 to 54 s. None failed.

**Rejected.** A lower minimum window on every link: a busy host's scheduling delays look like a queue, and would reduce it too. Heavy loss alone as the sign of a slow link: random loss would collapse the window.

**A wrong step.** At first no fetch was extended into entries that were sent live. `JoinerTest` showed that this halts the pipeline when the stream itself has failed.

**Cost.** Message version 4. A node whose stream fails within 2 s of overtaking a fetch waits for the rest of that time. On a slow link, a lost packet of the stream costs a round trip.

**Test.** `tests/cluster/replication/test_catch_up_under_writes.py`, `CatchUpPriorityTest.StarvedCatchUpStopsYielding`, `ReliableSenderTest`, and the test that found it, unchanged.
