# Leads in the server and storage that showed no bug

They came from independent testing (models) and from this journal. Each ran once, on a busy machine.

| Lead | Attempt | Result |
|---|---|---|
| A retried flush fills the disk, and a log append then stops the node | 35,000 commits in 60 s, while one of three nodes failed 27 flushes and reached 0 MiB free | It suspended its log each time, and did not exit. By reading, it could if the 25 ms disk check were very late |
| `dev up` after SIGKILL finds its directory locked | 15 restarts of three nodes, 20 to 500 ms after the kill | All started |
| A login's barrier is never answered | 2,593 logins while nodes were paused at random, through 20 views | The slowest took 1.2 s, and 4 failed |
| Releasing many locks changes the view | `FOR UPDATE` of 250,000 rows from each of three nodes | No view change. `SKIP LOCKED` got its documented 54000 |
| Functions on values of 100 MB exceed the budget | Six calls of `to_json`, `encode`, `translate` and `quote_literal` | At most 467 of 512 MiB; four got 53200 |
| Memory grows slowly, or exceeds the budget after a node's loss | `evening-sort` for 15 minutes at 4,000 writes a second, with one node down for 90 s | The peak was 224 of 256 MiB. Anonymous memory rose from 133 to between 150 and 170 MiB, so a slow leak is not excluded |
| A replay is blocked by its own turn, or a lagging node never repeats a lock's release | Five nodes, 17,000 indexed updates and `FOR UPDATE` on five rows in 70 s, with 19 pauses of 0.3 to 3.5 s around the lag limit | No request took over 3.5 s. Every node could then lock all rows, and the counters matched the commits |
| Nodes crash in a merge, or run out of memory, as with the removed RocksDB engine | The same run, with 1.1 GB of upserts | No node exited. The peak was 188 of 256 MiB |
| Mapped temporary files exceed the budget | A transaction of 400 MB and a self-join of its table, with a budget of 256 MiB | Anonymous memory stayed within 214 MiB. Cached file pages added up to 442 MiB, as documented |
