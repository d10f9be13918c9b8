# With only two clocks known, a peer's fast clock lengthens rows' lives

**Found by.** A review of the fix for slow clocks (a model).

**Symptom.** In a cluster of two nodes, or on a node that has seen only one peer since its start, a row stays longer by as much as that peer's clock is ahead. Before that fix, only the writer's clock had this effect.

**Cause.** Between two clocks, a deadline counts from the later one.

**Not fixed: no design avoids it.** Let the writer's clock show T and the peer's T + D, with D above the `ttl`. A row is written, and both machines then restart, which resets their monotonic clocks. Afterwards both clocks show T + D.

1. The writer's clock was slow, and the restart took no time. The row is new, and must stay.
2. The peer's clock was fast, and the restart took D. The row has outlived its `ttl`, and must be gone.

The nodes see the same inputs in both executions, each of which has one wrong clock. So they either remove a live row, keep a dead one, or refuse the write. A refusal would let one wrong clock stop a quorum from committing. Keeping the row loses no data.

**Rejected on paper.** Remembering the time at which the two clocks last agreed, as is done for three, would catch a step of one clock. But a clock that drifts takes its monotonic clock with it, so a slow writer would trust itself and shorten rows.

**The way out.** After correcting the clock, `RESET (ttl)` and `SET` count every row from that moment.

**Tests.** `tests/cluster/expiry/test_wrong_clocks.py`: `test_fast_clock_of_the_only_peer_lengthens_no_row` is an expected failure. `test_dump_into_new_cluster_resets_a_timestamp_that_is_ahead` covers the recovery from a majority of fast clocks.
