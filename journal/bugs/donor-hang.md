# The donor of a long catch-up hung (open)

- **Found by** independent testing of a long catch-up (a model), in one of two runs of `measure.py incremental --rate 25000 --duration 150 --parcels 2000000` at 5d5bebd.
- **Symptom:** 5 s after a node returned, 45.8 million entries behind, its donor stopped applying and answering, for good. The donor still voted, wrote its log, donated and merged. No stack was saved.
- **Cause:** unknown. It has not been reproduced, and nothing was fixed.
- **Changed:** such a node now [logs its stacks and refuses clients](undetected-stalled-threads.md), and the tests and benchmarks save all stacks before they kill a node that does not answer.

## Attempts

- Four runs with a backlog of 10 million, and six single nodes that alternated saturation and mass expiry for 7 minutes: no hang.
- Stopping only the apply thread of 5d5bebd with `ptrace`: the node logged slow queries 4 s later, and refused logins at once. The hung donor did neither, so a stalled applier alone does not explain it.
- Reading for what the applier shares with the SQL threads found no endless loop, lock cycle or suspension under a mutex in `LockClient` and `LockQueues`, `EmptyRanges`, `RecentTable`, `RowCache`, `LayerStack`, `RetiredTables`, `EpollLoop`, `OneShotEvent`, the read ring, page population or the allocator's hooks.
- A repeat with a backlog of 25 million was abandoned while it built the backlog, at about 25,000 writes a second on a busy machine.
- 36 cycles in 27 minutes on three nodes of 5d5bebd, each with a killed node, saturation, mass expiry, 5,000 new connections and the node's return under load: no hang. They had 16 million commits in all, on a busy machine.
- Two processes with only the storage, the allocator's hooks and five event loops, with hot keys, a 2 s `ttl`, scans and a timed flush every 0.7 s: no hang in 20 minutes and 330 million commits.
- The full run twice more on a busy machine, once on 5d5bebd and once on release 0.3.0: no hang. Each caught up 48.6 million entries in under 2 minutes and passed its data check. So did a third run, on c4b01cd, with 47.5 million.
- A second reading. An interval whose end precedes its beginning would make `LockQueues` loop under `LockClient::mutex_`, with exactly these symptoms, but the read-set drops empty ranges and no other source of one was found.

## Not excluded

`LockClient::mutex_`, the allocator and the kernel (page faults, `mmap`). A write of small table files 59 s after the hang looked like a timed flush, which would exclude the storage's locks, but it may have been a merge.
