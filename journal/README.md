# Journal

One file for each key decision: the problem, every option with its numbers, and the failures. An entry describes the code of its time; [the manual](../README.md#documentation) describes today's.

## Measurements

- [Where the time goes](where-the-time-goes.md)
- [The mixed evening](mixed-evening.md)
- [Baseline](baseline.md)
- [The benchmark client](benchmark.md)
- [The evening peak](evening-peak.md)
- [The three failures at the peak rate](failures-at-full-rate.md)
- [Measuring at the carrier's size](full-size-benchmark.md)
- [Data ten times the memory](large-data.md)
- [Where one total order stops scaling](scaling-limits.md)
- [Separate machines and large data](separate-machines.md)
- [Standard workloads beside PostgreSQL](standard-workloads.md)
- [Measurements between 0.2.0 and 0.4.0](measurements-before-0.4.0.md)
- [Measurements of earlier releases](measurements-of-earlier-releases.md)
- [Measurements up to 951e4d8](measurements-with-rocksdb.md)
- [Measurements between 0.4.0 and 0.6.0](measurements-before-0.6.0.md)
- [The peak, failures and peers on 0.6.0](failures-and-peers-on-0.6.0.md)

## Ordering, quorum and failover

- [The ordering protocol](ordering-protocol.md)
- [The quorum rule](quorum-rule.md)
- [The restart rule](restart-rule.md)
- [Failover](failover.md)
- [Replicas outside the view](replicas.md)
- [One estimate for routes and the sequencer](commit-latency-estimate.md)
- [The sequencer's placement on hosts that pause](sequencer-placement.md)
- [The commit pipeline](commit-pipeline.md)
- [One thread per follower](follower-threads.md)
- [Applying before the local sync](apply-before-sync.md)
- [Applying commits: RocksDB's memtable against our own table of recent versions](apply-path.md)
- [Barriers without a log entry](unlogged-barriers.md)
- [Lag as time](lag.md)
- [The sequencer's packets](sequencer-bandwidth.md)
- [Writes on a lagging snapshot](stale-answers.md)
- [A start validates before it deletes](startup-validation.md)

## Network and transfers

- [Delivery over lossy links](lossy-links.md)
- [Path MTU and links without progress](path-mtu.md)
- [Compressing table files](compression.md)
- [The transport's CPU cost](transport-cpu.md)
- [Catch-up at the peak](catch-up-under-load.md)
- [Changing donors](donor-changes.md)
- [Incremental snapshots](incremental-snapshots.md)
- [Snapshot transfer within the disk, and beside live traffic](snapshot-transfer.md)
- [One transfer budget per donor](transfer-budget.md)
- [Datagrams or TLS streams for transfers](transfer-transport.md)

## Log and storage

- [The log](log.md)
- [The log and the storage](log-and-storage.md)
- [One sync per log write](one-sync-log.md)
- [Table files instead of RocksDB](table-files.md)
- [What to merge, and how fast](merge-policy.md)
- [Tens of thousands of table files](many-files.md)
- [RocksDB with a column family per large table](rocksdb-per-table.md)
- [Dividing the memory when it is a tenth of the data](row-cache.md)
- [Overlapping a transaction's disk reads](read-prefetch.md)
- [Batching disk reads and wake-ups](read-batching.md)
- [Scans over removed rows](removed-rows.md)
- [Very wide rows and the memory budget](wide-rows.md)
- [Storage's processor time, disk bursts and memory](storage-cpu.md)
- [Changing the ttl of rows that exist](row-expiry.md)
- [Large values under their own keys](external-values.md)
- [An expiry clock that a wrong time server cannot advance](expiry-clock.md)
- [Salvaging the only copy](salvage.md)

## Transactions, replays and locks

- [Certification](certification.md)
- [Certifying and sharing the catalog](catalog-certification.md)
- [Replaying before the first conflict](conflict-prediction.md)
- [Hot rows and starvation](hot-rows.md)
- [Running implicit transactions again](implicit-reruns.md)
- [Large transactions](large-transactions.md)
- [Locks beside hot counters](local-replay.md)
- [Replay](replay.md)
- [Replay of rows](row-replay.md)
- [Rounds of a large batch](row-rounds.md)
- [Reports](reports.md)
- [The locks of bulk statements](bulk-locks.md)
- [Replay of routines and triggers](replay-of-routines.md)
- [Locks](locks.md)
- [Queues for keys and for ranges](lock-queues.md)
- [Replays that wait on the sequencer](parked-replays.md)
- [Grants before they are stable](early-grants.md)
- [Passing a row on before its commit is stable](lock-transfers.md)
- [Inserts that do not wait for their locks](pending-inserts.md)
- [Requesting a pipeline's locks together](pipeline-locks.md)
- [Locks that outlive their epoch](inherited-lock-table.md)
- [Write locks at READ COMMITTED](write-locks.md)
- [A READ COMMITTED statement runs at most twice](two-runs.md)
- [READ COMMITTED](read-committed.md)
- [Interrupting a wait](interrupted-waits.md)
- [Positions for reading one's own writes](client-positions.md)

## SQL

- [The SQL layer: parser, planner and executor](sql-layer.md)
- [The representation of SQL values](sql-values.md)
- [The catalog](catalog.md)
- [Merging concurrent schema changes](catalog-merges.md)
- [Collations, text search and encodings](collations.md)
- [Databases share one catalog](databases.md)
- [Exclusion constraints without GiST](exclusion-constraints.md)
- [One execution identity](execution-identity.md)
- [Addresses, bit strings, ranges, paths and arrays](extended-types.md)
- [Loading beside small writes](loading.md)
- [One restricted mode for maintenance](maintenance-scope.md)
- [The modification pipeline](modification-pipeline.md)
- [Online schema changes](online-schema-changes.md)
- [Parallel scans](parallel-scans.md)
- [Partitions are ordinary tables](partitioning.md)
- [Planner statistics](planner-statistics.md)
- [Regular expressions](regular-expressions.md)
- [Routines run on the origin, inside the calling statement](routines.md)
- [ctid without physical addresses](row-locators.md)
- [Row security makes a plan specific to its role](row-security.md)
- [Column privileges](column-privileges.md)
- [Session settings in stored values](session-settings.md)
- [Statement descriptions](statement-descriptions.md)
- [Statement frames](statement-frames.md)
- [Stored definitions](stored-definitions.md)
- [Complete system catalogs](system-catalogs.md)
- [Temporary tables are ordinary tables](temporary-tables.md)
- [GIN indexes](token-indexes.md)
- [One descriptor per type](type-descriptor.md)
- [Unprepared statements](unprepared-statements.md)

## Processors, memory and clients

- [Admission of bulk work, and the disk reserve](admission.md)
- [Overload](overload.md)
- [The memory of clients](memory-account.md)
- [Hash indexes beyond a statement's memory](query-memory.md)
- [Keeping long work and logins out of the scanners' way](time-slices.md)
- [The floor of the SQL loops' processor time](origin-floor.md)
- [The user time of one request](request-cpu.md)
- [Profile-guided and link-time optimization](profile-guided-optimization.md)
- [The processor that takes the disk's interrupts](interrupt-processor.md)
- [Which processors the log and the storage use](thread-placement.md)
- [Serving 10,200 connections](client-connections.md)
- [Compiled requests](compiled-requests.md)
- [Client sockets: epoll against io_uring](client-sockets.md)
- [The TLS library of the SQL port](client-tls.md)
- [Logins under overload](reconnect-storms.md)
- [A slow node sends its clients away](slow-nodes.md)
- [When a stalled node exits](stalled-threads.md)
- [The wait before the submission](request-wait.md)

## Operations

- [Backup, repair and node changes](operations.md)
- [Client access, the audit trail and statistics](access-and-audit.md)
- [Backup repositories](backup-repository.md)
- [The change feed and subscriptions](change-feed.md)
- [The outcome of a commit](transaction-outcomes.md)
- [Finding afterwards why it was slow](statement-statistics.md)
- [Bounding the jobs that start by themselves](job-attempts.md)
- [The delay before a drain](drain-delay.md)

## Releases and upgrades

- [The cluster version](cluster-version.md)
- [Tables inherited from releases 0.1 and 0.2](inherited-tables.md)
- [Changing the result of an indexed function](version-5-rules.md)
- [Rolling upgrades start at 0.5.0](oldest-rolling-upgrade.md)
- [Keeping released formats frozen](released-formats.md)
- [Replays between releases](replay-between-releases.md)
- [The unreleased work](unreleased-work.md)

## Testing

- [The deterministic simulator](simulator.md)
- [Faults on real processes](fault-suite.md)
- [Checking the promises from outside](promise-checks.md)
- [Random comparison with PostgreSQL](differential-testing.md)
- [Finding wrong answers under concurrency](equivalence-testing.md)
- [Differences in PostgreSQL's regression suite](regression-suite.md)
- [Fuzzer runs](fuzzing.md)
- [The network emulator](network-emulator.md)
- [Tests that depended on the machine](intermittent-tests.md)
- [Starvation of transactions opened with BEGIN](starvation.md)
- [ThreadSanitizer and uninstrumented libraries](thread-sanitizer.md)
- [What the code assumes about the kernel, RocksDB, OpenSSL and the PostgreSQL protocol](library-assumptions.md)
- [The duration of CI](ci-duration.md)

## Bugs

[bugs/](bugs/) has one file for each bug, with its cause. `head -qn1 journal/bugs/*.md` lists their titles. [An index](remaining-issues.md) says why each remaining loss or wrong result stays. These are open, besides other [known issues](../docs/known-issues.md):

- [Scheduling jitter keeps the bulk window at its minimum](bugs/bulk-window-under-jitter.md)
- [The donor of a long catch-up hung](bugs/donor-hang.md)
- [A linearizable read showed expired rows in a mixed cluster](bugs/expired-rows-seen-in-mixed-cluster.md)
- [A default read is stale after a pause that no clock of the node counts](bugs/pause-with-stopped-clocks.md)
