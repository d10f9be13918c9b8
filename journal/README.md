# Journal

Each entry records one design decision: the problem, the options that were tried with their numbers, and what failed.
An entry describes the code of its time. The [manual](../README.md#documentation) describes the present.

## Replication

- [ordering-protocol](ordering-protocol.md): Why one sequencer and quorum acknowledgements replace classic virtual synchrony.
- [quorum-rule](quorum-rule.md): Why a quorum needs a majority of both the weight and the nodes.
- [commit-pipeline](commit-pipeline.md): Where a commit waits above the network's round trip.
- [failover](failover.md): Detecting a dead sequencer in 65 ms instead of 500.
- [slow-sequencer](slow-sequencer.md): Moving the role away from a slow host.
- [lag](lag.md): Why lag is measured in time, not in entries.
- [catch-up-under-load](catch-up-under-load.md): Why a returning node fell behind at the peak, and how it gains now.
- [snapshot-transfer](snapshot-transfer.md): Sending a snapshot within the disk's space and beside live traffic.
- [cluster-version](cluster-version.md): Changing what a log entry means during a rolling upgrade.
- [operations](operations.md): Log archiving, repair and changes of the nodes.
- [scaling-limits](scaling-limits.md): The arithmetic of where one total order stops scaling.

## Network

- [lossy-links](lossy-links.md): Why peers use UDP with parity and their own congestion control, not TCP.
- [transport-cpu](transport-cpu.md): The processor time per packet, and the threads that send them.
- [sequencer-bandwidth](sequencer-bandwidth.md): Compressing and forwarding the log to cut the sequencer's packets.
- [path-mtu](path-mtu.md): Routes that carry heartbeats but drop large datagrams.

## Log and storage

- [log](log.md): Segment files that sync fast and tell a torn tail from lost data.
- [log-and-storage](log-and-storage.md): Why the replication log is the only write-ahead log.
- [apply-path](apply-path.md): An own table of recent versions against RocksDB's memtable.
- [storage-cpu](storage-cpu.md): Storage's processor time, disk bursts and memory.
- [large-data](large-data.md): What fails when the data is ten times the memory.
- [rocksdb-per-table](rocksdb-per-table.md): The cheaper design for large data, which lost.
- [table-files](table-files.md): The storage engine that replaced RocksDB.
- [merge-policy](merge-policy.md): What to merge and how fast, and what a disk charges.
- [row-cache](row-cache.md): Dividing a small memory between filters, indexes and rows.
- [removed-rows](removed-rows.md): Keeping scans fast over many deleted rows.
- [row-expiry](row-expiry.md): Applying a changed `ttl` to the rows that exist.
- [startup-validation](startup-validation.md): Why a start checks every file before it deletes any.

## Transactions

- [certification](certification.md): The sequencer's index of recently written keys.
- [stale-answers](stale-answers.md): Keeping a lagging snapshot from giving a write a wrong answer.
- [implicit-reruns](implicit-reruns.md): Restarting an autocommit statement on the server.
- [hot-rows](hot-rows.md): Forwarding and merged increments, which replay replaced.
- [replay](replay.md): Running a losing block again on the sequencer.
- [starvation](starvation.md): Blocks that keep losing: reservations, and then which implicit locks to take and when.
- [locks](locks.md): Row, table and advisory locks through the log.
- [large-transactions](large-transactions.md): Replicating up to 1 GiB in fragments without stalling other commits.
- [interrupted-waits](interrupted-waits.md): Cancelling a statement that waits for the cluster.

## Load and memory

- [admission](admission.md): Pacing bulk writes, and the disk reserve.
- [loading](loading.md): Loading fast beside small writes, and sending bulk writes ahead of their submission.
- [overload](overload.md): Behaviour at twice the capacity.
- [memory-account](memory-account.md): Counting the memory of connections, requests and plans.
- [query-memory](query-memory.md): Hash indexes that exceed a statement's memory.
- [time-slices](time-slices.md): Keeping long statements and logins from delaying short requests.

## SQL and clients

- [sql-layer](sql-layer.md): The parser, the planner and the executor.
- [sql-values](sql-values.md): Representing values without allocation.
- [planner-statistics](planner-statistics.md): Sampled statistics, and plans that depend on parameters.
- [unprepared-statements](unprepared-statements.md): Sharing plans between queries that differ only in literals.
- [regular-expressions](regular-expressions.md): PostgreSQL's matching rules without exponential time.
- [session-settings](session-settings.md): Why stored expressions ignore the writer's settings.
- [catalog](catalog.md): A transactional schema that statements read in microseconds.
- [catalog-certification](catalog-certification.md): Certifying every schema object that a write resolved.
- [online-schema-changes](online-schema-changes.md): Building indexes and rewriting tables beside writes.
- [client-connections](client-connections.md): Serving 10,200 connections with event loops and fibers.
- [client-sockets](client-sockets.md): epoll against io_uring for client sockets.
- [read-latency](read-latency.md): Why cached reads had a p99 of 11 to 22 ms.
- [request-cpu](request-cpu.md): The user time of one request.

## Testing

- [simulator](simulator.md): The deterministic simulator, and the protocol bugs that it found.
- [fault-suite](fault-suite.md): Real power loss and other faults on real processes.
- [promise-checks](promise-checks.md): Recorded runs that check the guarantees from outside.
- [differential-testing](differential-testing.md): Random statements compared with PostgreSQL.
- [equivalence-testing](equivalence-testing.md): Finding wrong answers that need concurrency.
- [untuned-loads](untuned-loads.md): Loads written from the manual alone, and the upgrade fault and quadratic costs that they found.
- [fuzzing](fuzzing.md): The runs of the decoders' fuzzers.
- [thread-sanitizer](thread-sanitizer.md): ThreadSanitizer's reports in uninstrumented libraries.
- [library-assumptions](library-assumptions.md): The code's assumptions, checked against the kernel's and the libraries' own texts.

## Measurement

- [benchmark](benchmark.md): A client that measures a p99 and checks the data.
- [network-emulator](network-emulator.md): Real packet loss between network namespaces.
- [baseline](baseline.md): The first end-to-end run, against which later ones compare.
- [evening-peak](evening-peak.md): Bringing the write p99 down at 60,000 writes a second.
- [separate-machines](separate-machines.md): The first runs on real networks and with large data.
- [full-size-benchmark](full-size-benchmark.md): Measuring with ten times more data than memory.
- [measurements-with-rocksdb](measurements-with-rocksdb.md): The results of release 0.1.0, before the table files.
