# Where one total order stops scaling

**Everything below the first table is arithmetic, not measurement.** The highest rate that a whole
cluster has run is in [Performance](../docs/performance.md); the limits here lie beyond it. The inputs
come from different commits and from machines that other work shared, so read a result as right to
within a factor of two.

## Inputs

A *write* is one transaction of `evening-sort`.

| Measured | Value | Source |
|---|---|---|
| SQL at the origin, tracking reads included | 75 to 87 us a write | [evening-peak.md](evening-peak.md) |
| Protocol thread at 60,000/s | 42% on the sequencer, 23% on a follower; 27% on a follower at 110,000/s | the same |
| Applier and rerun thread at 60,000/s | 12% and 14% | the same |
| Certification | 0.87 to 1.45 us | [certification.md](certification.md) |
| Sequencer's network thread, sending 315 MB/s | 57% to 78%, or 1.8 to 2.5 ns a byte | [transport-cpu.md](transport-cpu.md) |
| Flush and compaction, 3.7 GB of data | 7.2 us and 752 bytes written a write | [apply-path.md](apply-path.md) |
| Storage alone, bound by its flush thread | 490,000 writes/s | the same |
| Log entry | 229 bytes; headers and parity add 15% on the wire | 47.3 million entries in 10.8 GB |
| Catch-up | 728,000 entries/s | those entries in 65 s |
| One row, run on the sequencer | 69,000 updates/s | T10 |

## Rate

SQL divides among the nodes. The rest is repeated on each: 2 us to apply, 7 us to flush and compact,
and about 1 us to receive and log. With *n* nodes, a write therefore costs each node 80/*n* + 10 us.
As a check, five nodes together come to 130 us, and 122 to 129 us was measured at saturation.

| Nodes | CPU per write and node | Writes/s with 8 cores each | With 32 cores each |
|---|---|---|---|
| 3 | 37 us | 220,000 | 870,000 |
| 5 | 26 us | 310,000 | 1,200,000 |
| 9 | 19 us | 420,000 | 1,700,000 |
| any number | 10 us | 800,000 | 3,200,000 |

On large machines, single threads stop the cluster long before that:

| Thread | Cost per write | Limit, writes/s |
|---|---|---|
| Sequencer's protocol thread | 1.45 us (certification alone) to 3.2 us (all that it does beyond a follower), after a fixed 27% | **230,000 to 500,000** |
| Sequencer's network, five nodes | 1,053 bytes, 1.9 to 2.6 us | 380,000 to 530,000 |
| Rerun thread | 2.3 us, mostly for indexing every unapplied commit | 430,000 |
| Flush, on every node | 2 us | 490,000 |
| Applier, on every node | 2 us in a cluster, 1 us alone | 500,000 to 1,000,000 |

Five limits lie within a factor of two. **This design stops between 250,000 and 500,000 writes a
second**, four to eight times the evening peak, and removing any one limit gains little.

Three constants count entries, so the time that they cover shrinks as the rate grows:

| | 60,000/s | 150,000/s | 500,000/s | Beyond it |
|---|---|---|---|---|
| Conflict index, 268,000 commits | 4.5 s | 1.8 s | 0.5 s | A commit takes a second round trip |
| Lag of a quorum's storage, 100,000 entries | 1.7 s | 0.7 s | 0.2 s | Ordering pauses |
| Lag of one node, 400,000 entries | 6.7 s | 2.7 s | 0.8 s | The node leaves `synced` |

Conflicts also grow with the rate. 1.1% of the reroutes' commits abort at 60,000/s, and on the same
10 million parcels that would be about 9% at 500,000/s. A row that only `BEGIN` transactions update
takes one commit per round trip at any rate, and all reruns together cannot exceed 69,000/s.

## Bandwidth

The sequencer sends one copy to every node: 229 x 1.15 = 263 bytes a write and peer. From central,
two copies cross to east and one to west.

| | Bytes per write | At 60,000/s | Fills 1 Gbit/s at | Fills 10 Gbit/s at |
|---|---|---|---|---|
| Central to east | 527 | 253 Mbit/s | 240,000/s | 2,400,000/s |
| Sequencer's interface, 5 nodes | 1,053 | 506 Mbit/s | **120,000/s** | 1,200,000/s |
| Sequencer's interface, 9 nodes | 2,107 | 1,011 Mbit/s | 59,000/s | 590,000/s |

On 1 Gbit/s interfaces, bandwidth is the first limit of all, and nine nodes cannot carry the peak.
The limit is in bytes: the network thread sends 400 to 550 MB/s, so five nodes order about 100 MB/s,
and rows of 2 kB would stop at 50,000 writes a second.

## Nodes

More nodes add read capacity in proportion, but write capacity only by the first table, and they
lower the sequencer's network limit by 1/(*n* - 1): with nine nodes it is 190,000 to 260,000/s, below
the protocol thread's. **Write capacity stops growing at five to seven nodes.**

Acknowledgements go from all to all. At 2,500 batches a second, five nodes exchange 50,000 a second,
nine 180,000, and 25 would exchange 1,500,000. If all of a follower's network thread, 25% with four
peers, grew with the peers, it would saturate at 17 nodes. The limit of nine weighted nodes is below
that, and also keeps the check of a configuration change at 1,024 subsets.

Latency depends on the sites and not on the count: a commit waits for the nearest majority.

## Data

Every node holds everything, so the data is bounded by one machine, and recovery time bounds it
earlier than the disk's size does. At 86% of the default transfer limit, a snapshot moves 180 MB/s:

| Data | Snapshot | Log that the donor pins meanwhile, at 60,000/s |
|---|---|---|
| 400 GB | 37 minutes | 30 GB |
| 4 TB | 6.2 hours | 305 GB |
| 40 TB | 2.6 days | 3 TB |

For that long, a cluster that replaces a disk tolerates one failure less. A few terabytes is the
practical limit, or ten times that with a transfer limit that fills a 10 Gbit/s link and the disk.

Catching up needs spare apply rate. A node that was away for 30 minutes at rate *r* needs
1,800 x *r* / (728,000 - *r*) seconds. The default 64 GiB of log holds 300 million entries.

| Rate | Catch-up after 30 minutes | The log covers |
|---|---|---|
| 60,000/s | 2.7 minutes | 83 minutes |
| 150,000/s | 7.8 minutes | 33 minutes |
| 300,000/s | 21 minutes | 17 minutes, so it takes a snapshot instead |

Disk writes grow with the logarithm of the data. 400 GB has two more levels than the 3.7 GB that was
measured. *Assuming* that each level rewrites a write's 229 bytes five to ten times, a write costs 3.0
to 5.3 kB in the storage and 0.46 kB in the zero-filled log. That is 210 to 350 MB/s at the peak, and a
disk of 2.1 GB/s would stop at 360,000 to 600,000 writes a second: the same range as the threads.

## What would come next

In order of gain per unit of work. None of it is built.

| Step | Lifts | Price |
|---|---|---|
| Compress each batch once, and encrypt it once for all peers | Bandwidth, and the third of the network thread that is OpenSSL | A key per sender instead of per link |
| Send one copy per site, relayed inside it | The sequencer's output, from *n* - 1 copies to one per site and local peer | A hop, and the second node depends on the first |
| Log changed columns instead of row images | Bandwidth and log size for wide rows | Applying reads the old row, at 2 to 20 us on every node |
| Split the conflict index, the applier and the flush by key range | The protocol, apply and flush threads, to about 1,000,000/s | A verdict needs every range of its write-set |
| Origins send write-sets to all nodes, and the sequencer orders only keys and identifiers | The sequencer's bandwidth; every node still receives every byte | An acknowledgement must cover the payloads, and a new sequencer must find them |
| Read replicas that follow a donor's log and acknowledge nothing | Reads, beyond ten nodes | They lag by one more hop |

These reach about 1,000,000 writes a second. They leave the 10 us that every node spends on every
write, and the full copy. Only **several orders** remove those: partition the keys, and give each
partition a group of its own with the present protocol.

This workload suits that. Scans and reroutes, 98% of the writes, each touch one parcel and rows keyed
by it, and a counter touches one depot, so partitioning by parcel would scale them linearly. What it
gives up is what one order now provides for nothing:

- A transaction over two partitions needs two-phase commit, and so a second round trip between sites.
- Unique keys, foreign keys and secondary indexes that do not start with the partition key make
  ordinary writes such transactions.
- There is no single prefix to read. A consistent snapshot needs a shared timestamp or a vector of
  positions, and so do backups, checksums and schema changes.
- P2's one global order becomes one order per partition.

At 60,000 writes a second and 400 GB, the cluster is a factor of four from the first rate limit and a
factor of ten from the data limit, so none of this is worth its price yet.
