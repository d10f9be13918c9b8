# Cursors and concurrent reads held wide rows outside the memory budget

- **Found by** a review of the fix for scans that copied wide blocks (a model); the second form while testing this fix.
- **Symptoms,** with rows of 8 MiB and a budget of 256 MiB: (a) 60 cursors on different rows took 498 MiB; (b) 60 concurrent reads from a cold disk took 375 MiB.
- **Causes:** (a) a request's memory was compared with the limits every 256 rows, and for a large result row. A `FETCH` of one narrow column did neither. (b) All reads filled their buffers before any statement could be refused.
- **Fixes:** (a) the comparison follows every result row. (b) Each SQL thread has one disk read of over 1 MiB in flight, which lowered that peak to 73 MiB.
- **Cost:** such a `FETCH` can get 53200, and a thread's disk reads of wide rows wait for each other. Speed was not measured.
- **Tests:** `tests/cluster/cursors/test_wide_row_cursors.py`.
