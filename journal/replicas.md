# Replicas outside the view

A cluster had at most ten nodes, and each took part in every acknowledgement. Tracking pages, hubs and analysts need
many more copies that cannot slow a commit. [The manual](../docs/replicas.md) describes the result.

## Design

| Part, under `src/` | Job |
|---|---|
| `replication/replica.h` | Now an interface. `Voter` is the former implementation, and `TreeReplica` the new one |
| `group/log_owner.h` | `LogOwner` and `TransferContext`: what the applier, log writer, disk maintenance, leases, budget and snapshot receiver need. `GroupMember` and `FollowerLog` implement them |
| `replication/tree/stream_server` | The parent's side, the same on a voter and on a replica |
| `replication/tree/stream_follower`, `parent_selector`, `tree_plan` | The child's side |
| `replication/tree/history_check` | Whether a child's log is a prefix of the parent's |
| `replication/tree/replica_registry`, `tree_context` | The registry, one row that every node polls five times a second |
| `replication/ordering/origin`, `unlogged_barriers` | The voters' `Origin`, which now needs only a boot, the live epoch and a way to complete barriers |
| `replication/tree/gateway_link`, `replica_router`, `voter_gateway` | A replica's link to a voter, and what voters do with its submissions and calls |
| `replication/ordering/replica_leases` | Which replicas' processes hold locks like members of the view |
| `transport/tree_network` | A `Network` with one TLS connection per child, on the peer port |

The tree has two messages. A `FollowRequest` carries the child's whole state five times a second, and a `StreamUpdate` carries
entries and the parent's whole state. So a loss needs no retransmission logic: a child that sees a gap starts a new subscription.

## Invariants

| Invariant | Mechanism | Check |
|---|---|---|
| A replica holds only stable entries | A parent sends only what its applier has released | Planted bug `replica_receives_unstable_entries` |
| A synced replica had every stable entry at most 2 s ago, by a voter with a quorum | See below | `replica_renews_proof` |
| A barrier covers every earlier acknowledgement | The parent starts a barrier of its own after the request arrives. No later barrier joins a requested round | `replica_barrier_skips_quorum`, `BarrierRoundsTest` |
| A restart never takes back what was served | The log is synced only every 200 ms, so a process passes one barrier before it serves | `replica_skips_start_barrier` |
| Entries outside the cluster's history are never overwritten or served | The cluster's identifier and the opening of the last entry's epoch are compared for each subscription, each process of the parent, and each checkpoint | `HistoryCheckTest`, `test_replica_with_abandoned_commits_keeps_them` |
| A replica cannot vote or acknowledge | Its certificate's role gets no packet key. A voter passes its messages only to the `StreamServer` and the `ReplicaRouter` | `ReplicaCertificateReachesOnlyTheTree` |
| A read-only replica has nothing ordered | Its gateway names it from its certificate, and the sequencer checks its own registry | `read_only_replica_submits` |
| A submission takes effect at most once | The origin's counters, as on a voter. A gateway keeps nothing | Unique markers in the scenario `replicas` |
| A replica gives up an advisory lock before the sequencer does | Its lease ends 3 s after a time at which the sequencer had a quorum. Any sequencer waits 6 s from its last message, or from its own start | `replica_outlives_lease`, `replica_lease_is_not_renewed` |
| No replica slows a voter | 8 children at most, 8 MiB outstanding each, pins that yield, and catch-up within the transfer budget | `test_full_voter_prefers_lower_indexes`; the other three have no test |

## Decisions

**Freshness is a time, not a path.** The first design sent the path with each proof and rejected cycles. Instead, a request carries the child's
clock reading, and the parent returns it plus the distance between the request's arrival and its own proof. The result is never later
than the voter's true time, so a cycle only repeats an old proof. It assumes equal clock rates over at most 3 s; the simulator's scenario has no skew of rates.

**The tree is computed, not negotiated.** Letting children try parents until one has room costs a TLS handshake per attempt, and its shape depends on the order of starts.
Every replica instead plans the whole tree from the registry, without the nodes that have failed it. The children of a dead node exclude the same node, so they agree on its successor.
A parent has a lower index, so a full parent displaces its highest child; otherwise later replicas could fill the voters and starve the first, which has no other choice.

**A search for a parent is bounded.** Without a quorum every node refuses, and each replica first dialed every earlier one in a loop. With a limit of 8 failures and a delay that grows with the rank,
21 replicas still took 8% of a core each, and 15% of the remaining voter's. So a failed search is now followed by four that try only the planned parent; its gain is not measured.

**A diverged replica stores no flag.** It keeps asking the voters, and nothing but their acceptance lets it append or install. A false alarm therefore heals by itself.
If the parent has forgotten the child's epoch and evicted its entry, the child is accepted only if `history_epoch` shows no election by copies since.

**A recovered log is not trusted to be stable** until a parent has confirmed its last entry, because the directory may have been a voter's.

**Submissions go straight to a voter, not up the tree.** The first design relayed them, with a limit per subtree. But a read-only parent could then submit in the name of a writable child,
each level would add a hop and a point of failure, and replies would need paths through the tree. The price is one TLS connection and four lease requests a second from each replica at the sequencer.
Only outcomes use the tree, because they are entries: a flag in `FollowRequest` lifts the 20 ms interval along one path, and the other branches keep it.

**A writable replica without a lease refuses reads too.** It could go on serving them, but its sessions would then need a third state, and a balancer would keep sending writers there. It now fails exactly as a voter does.

**A new sequencer recognizes a replica's locks by a node name that is in no view.** It may not have read the registry yet. A removed voter's locks therefore last a little longer.

**`pg_locks` was incomplete after a restart,** because the lock client asks for a listing with a marker. On a read-only replica, that one marker travels as a flag of a barrier.

## Measurements

One voter and three replicas in one site, of which the first feeds the others; the `test` build, loopback, one run on a machine with a load average of 160.
`evening-sort` had 200,000 parcels and 5,000 writes a second, and `verify` agreed afterwards.

| | Result |
|---|---|
| A replica's processor time, idle | 1.0 to 1.3% of a core |
| Under load | 3.0 and 3.2%; 4.2% with two children |
| From an acknowledgement until it is visible two levels down, 200 samples | Median 18 ms, p99 21 ms |
| The same right after the parent's SIGKILL, twice | 81 and 68 ms |
| After its SIGSTOP | 517 ms |

A local cluster with 21 replicas formed its tree, lost and regained its quorum, and formed the tree again. The simulator's scenario passed 1,200 seeds with 3,987 snapshots.
Three things worked in one run by hand and have no test yet: row expiry under a linearizable read, a transaction of 120 MB, and an incremental snapshot from a replica.

[The manual](../docs/performance.md#replicas) has the runs with 100 replicas and at the peak. At 5,000 writes a second, half of a replica's 13 µs per write are its network and protocol threads, which work per update; at the peak,
storage is most of its 4 to 5 µs. The voters' p99 rose in every undisturbed run, with commit gaps of up to 66 ms, although their processor time hardly did. The suspect is the shared disk, which all replicas sync and flush at the same moments.
A run with the replicas on another device would decide that. The runs precede the changes below.

## What independent testing found

| Fault | Cause | Now |
|---|---|---|
| The parent's site was lost or cut off, and sessions lost advisory locks | An old proof meant `non_primary` despite a lease. The search waited for each voter of that site, and stayed with a voter that had no quorum | A node with a lease only lags. A silent parent excludes its site's voters, and a voter reports that it lacks a quorum |
| A commit of 1.9 MB at 10 Mbit/s was sent through five gateways and got 08007 | Leases and updates waited behind one frame, and each timeout discarded it | Frames of 32 KiB, which control messages pass, and a parent's `sending` reply. Judging a lost quorum by the age of arriving proofs was tried first, and misfired on that link |
| Locks stayed for ever after a brief `read_only = true`, or in a recovered cluster | Their releases were refused, and the lease went on | Becoming writable repeats the releases. A rejected node requests no lease, and one without a stream reports lag |
| `pg_xact_status` on a restarted voter aborted a replica's transaction | It had no report of connections yet, and an outdated registry | A replica counts as connected until reports can have listed it, and calls read the registry from storage |
| A voter stayed in the registry after `recover` | The row was copied | Seeding keeps only the replicas of the new file |
| A session's `DELETE` emptied a permanent table, after its replica was removed and added again | The index's next owner dropped its temporary schema as abandoned | A replica's schemas are named after its node ID. Closing the sessions was not enough: the registry is polled, so a replica can miss that another had its index meanwhile |
| `pg_xact_status` aborted new blocks after such a return, and was NULL after the voters had started from copies | Identifiers depend on the index and `history_epoch`, and the process outlived both | It restarts when either changes. It reads the registry again before it is synced, so that `node add` returns after that restart |
| `verify` failed with a file that lists only the voters | It looked each registered name up in the file | It uses the stored address of a replica that the file lacks |

## Not built

- Replication slots on a read-only replica. A slot takes a cluster lock and commits its position.
- Compressing once. A parent compresses for each child in another site.
- Parity for long lossy links, as the voters have. The links only request BBR, which was already the default of the hosts that measured them.
- Empty replicas that start together do not wait for their planned parent's snapshot, so up to 8 take one from each voter, across sites. `node add` adds one at a time.
- A periodic `verify` starts its scan on all replicas at once.
- Compressing submissions, and fairness between replicas while the sequencer refuses their batches.
- A slow replica does not send its clients away.
- The main simulator's faults (rolled-back disks, full disks, membership changes, skewed clocks) do not reach replicas. The scenario `replicas` is separate.
