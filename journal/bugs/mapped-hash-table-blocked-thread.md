# A stalled disk blocked an SQL thread through a mapped hash table

Found by independent testing of the platform (a model). While a query's hash index was in a temporary file and the disk was frozen, no other connection of that thread got an answer.

**Cause.** A store to a mapping faults on the calling thread. So does a load of an evicted page, which also reports a read error as SIGBUS, and the `pread` of spilled rows blocked there too.

**Fix.** No query maps a file any more. An array collects up to 128 KiB of changed blocks, and a reader thread writes them. Every read of a temporary file first tries the page cache with `RWF_NOWAIT`, and otherwise suspends the fiber. That also removes the separate path for file systems such as btrfs, and takes those pages out of the process's resident memory.

**Rejected.** Keeping the mapping for loads would cost little, but keeps both the stall and the signal.

**Cost.** One or two system calls per access. With `quorate.statement_memory_limit = '8MB'` on a busy machine, in three alternating runs, `EXCEPT ALL` of two series of a million keys went from 1.6 / 1.6 / 3.2 s to 9.5 / 8.2 / 8.0 s, and their `FULL JOIN` from 1.3 / 1.4 / 1.7 s to 8.2 / 6.9 / 7.0 s. An index that fits the statement's memory is not affected.

**Test.** `test_stalled_disk_blocks_no_other_connection`.
