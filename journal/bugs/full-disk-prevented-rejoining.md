# A node whose disk could hold the data never rejoined

**Found by.** Independent testing of the core (a model).

In three cases, freeing space waited for something that needed the space.

| Symptom | Cause | Fix |
|---|---|---|
| Without `storage/`, the fetched log filled the disk, and every snapshot failed | Eviction ended at the flushed position, which was zero | It may pass the entries before the donor's checkpoint. The node then accepts no earlier checkpoint |
| Suspended log writes never resumed after another node had restarted | Eviction ended at the last recorded view once a later one was stable, and recording that one was a log write | It ends just before the first unrecorded view, which is all that recovery needs |
| A joiner discarded its data for a snapshot, and rebuilt it from its own log, in a loop | An empty storage with a complete log looked like one that should replay | An empty storage beside a staged checkpoint that is ahead of the log waits for that checkpoint. It replays if no donor is ahead, or if a transfer fails and the log can be continued |

**The last copy.** Beside the donor's, the log of a node without storage can be the only copy of a commit. So it evicts only entries that a quorum holds without it, or that every node holds which could continue from its log. While a third node is down, what that node lacks stays.

The bound rises only while the donor is reachable, and stays below its flushed checkpoint, so the donor's storage has every entry that is given up. If the donor is then lost, one of the two conditions still covers it. The quorum counts only reachable peers that have their storage, so it depends on no outdated record, and on no peer that evicts likewise. The other condition does use records of absent nodes, but a record is a lower bound: such a node either has those entries, or has lost its log and needs a snapshot anyway. A node whose record precedes this log's base is ignored. It could use this log only if it advanced unobserved, and the same eviction with an intact storage would ignore it too.

**Eviction alone was slow.** The fetch still filled the disk faster than eviction freed it, which failed the first transfer. On a busy machine one of 15 runs then exceeded the test's 10 s. So a node that is short of space fetches nothing during a snapshot, unless the quorum needs it.

**A regression.** One of 20 runs failed an assertion: the log's base had passed the last synced entry. The flushed position had implied that bound, but a checkpoint does not, and a write is on the disk before the protocol thread learns of it. Eviction now ends at the last confirmed write.

**Rejected.** Letting a write of metadata pass the suspension: it queues behind the suspended write, and could describe entries that are not on the disk.

**Tests.** `tests/cluster/storage/test_rejoin_with_small_disk.py`, `DiskQueueTest`. The simulator now discards data when a replica asks for that, checks the recorded view at each start, and has planted bugs for the first and the third fix.
