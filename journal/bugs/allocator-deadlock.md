# A thread deadlocked in the allocator

- **Found by** a stalled node during the load of `tpcc`. A debugger showed one thread waiting for a mutex of jemalloc that it held itself.
- **Symptom:** every thread that then used the arena stopped. Only budgets from 2 GiB are affected, so few tests were.
- **Cause:** custom extent hooks make jemalloc 5.3 call its default merge hook through a wrapper that initializes the thread's cache. In a thread that has never allocated, that allocates from arena 0, whose mutex a large `free` already holds. A pool thread whose first task destroyed a buffer did just that.
- **Fix:** the hooks merge by themselves.
- **Cost:** none. Whether [the donor's stall](../stalled-threads.md) had this cause is not known.
- **Test:** `ThreadThatHasNeverAllocatedFreesAdjacentBlocks`.
