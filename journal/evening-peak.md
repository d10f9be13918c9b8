# The evening peak

## Problem

The target is a write p99 of 50 ms at 60,000 a second. The network's floor is 12, 12 and 20 ms, and at
25,000 a second the cluster reaches 17, 17 and 26 ms on small data. At 60,000 the median stays there
and the tail does not.

## Where the time goes

CPU per thread at 60,000 a second, in percent of a core:

| Thread | Sequencer | Follower |
|---|---|---|
| SQL loops, each of three | 39 | 39 |
| Protocol | 42 | 23 |
| Peer network | 37 | 25 |
| Apply | 12 | 11 |
| Log | 11 | 11 |
| Reruns | 14 | |

No thread is saturated. The protocol, network and log threads cost mostly per wake-up, not per
transaction: the followers' shares were 27, 27 and 13 at 110,000 a second. CPU per write therefore falls
from 356 us at 25,000 a second to 122 us at saturation. The SQL loops are the part that grows, at 75 to
87 us per write, of which 39% is the kernel's TCP path.

## What was tried

| Change | Result |
|---|---|
| Eight client threads instead of three | p99 249 ms to 55 ms in consecutive runs on a shared machine. **The load generator was the largest source of the tail**: its threads were 93% busy |
| A lock-free inbox for submissions | The mutex was 80% of the SQL loops' lock waits. Its effect on p99 was not measured alone |
| Zero-filling log segments in 32 KiB writes | Syncs walked whole 1 MiB folios, a quarter of the log thread's time. Not measured alone |
| Timers with microsecond precision | Written and dropped unmeasured |

All server changes since the baseline together cut CPU per write by 10% and did not move the p99
outside the spread of three runs (40 to 172 ms before, 50 to 162 ms after).

## Wrong guess

Read p99 was as bad as write p99, so we blamed stalls of the SQL loops, and looked there for half an
hour. A saturated client delays reads and writes alike. Per-thread CPU of *every* process should have
been the first measurement.

## What remains

The 5-minute run misses the target because of 35 seconds, most of them consecutive, in which the median
rose to 50 to 85 ms on a machine with nothing else running. Compactions of the last level ran in part
of that stretch, but also outside it; the host is shared too. It was not profiled. A scheduler trace
taken at another time showed runnable threads waiting up to 25 ms while 30% of the processors were idle.

Next, in this order: record scheduler, disk and steal time throughout a 5-minute run; pin each node to
its own processors; pace compactions; let one wake-up serve the network and the protocol.
