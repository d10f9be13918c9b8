# Where one total order stops scaling

The rates in the first section are measured. **The later sections are arithmetic** from a log entry of 229 bytes, 15% for
headers and parity, and a catch-up of 728,000 entries a second; read them as right to within a factor of two.

## Rate

`ordering_benchmark --directory /dev/shm/ordering --nodes N --duration 3` runs the replicas with real links and logs on loopback,
without SQL, and with a storage that discards the rows. `measure.py capacity --node-count N --rates 60000 --duration 8 --parcels 1000000
--skip-check` runs whole nodes, with 5, 3, 2 and 2 SQL loops each. Both ran at `345fe56` on one otherwise idle 32-core virtual machine; the
second only once, with 0.2 to 4 processors of steal.

| Nodes | Ordering alone, thousand commits/s | `evening-sort` saturated, writes/s | CPU per write there | At 60,000/s |
|---|---|---|---|---|
| 3 | 504 / 537 / 516 | 159,000 | 103 us | 158 us |
| 5 | 524 / 519 / 523 | 166,000 | 116 us | 200 us |
| 7 | 496 / 521 / 499 | 150,000 | 129 us | 220 us |
| 9 | 450 / 481 / 468 | 142,000 | 137 us | 256 us |

**One order carries about 500,000 writes a second**, or 120 MB/s of log. Arithmetic had predicted 230,000 to 500,000, and
only 190,000 to 260,000 for nine nodes. The sequencer has since stopped sending one copy per node: it sends one per site.

Nine whole nodes carry 14% less than five here, because all of them share the same processors and each repeats the applying and
flushing. Nine separate machines have not been measured on this code.

Conflicts also grow with the rate. 1.1% of the reroutes' commits abort at 60,000/s, and on the same
10 million parcels that would be about 9% at 500,000/s. A row that only `BEGIN` transactions update
takes one commit per round trip at any rate, and all reruns together cannot exceed 69,000/s.

## Bandwidth

Without [compression and forwarding](sequencer-bandwidth.md), the sequencer sends one copy to every node: 229 x 1.15 = 263 bytes a write and peer. From central,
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

More nodes add read capacity in proportion. They divide a write's SQL, but each repeats about 10 us of it.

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
| Encrypt each batch once for all peers | The third of the network thread that is OpenSSL | A key per sender instead of per link |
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

At 60,000 writes a second and 400 GB, the cluster is a factor of eight from the first rate limit and a
factor of ten from the data limit, so none of this is worth its price yet.
