# The processor that takes the disk's interrupts

## Problem

A single-queue virtual disk sends all of its 9,000 interrupts a second to one processor. This kernel does not account for that
time, so it places threads there as on an idle processor. [With three syncs per write](one-sync-log.md#why-three-syncs-cost-75-ms)
that cost 60 ms of the p99. With one, 9 of 270 seconds still had a p99 above 50 ms.

## Options

| Option | Verdict |
|---|---|
| Tell operators to use `taskset` | Default settings would keep the fault |
| Pin each SQL loop | [Measured earlier](evening-peak.md#processors) without a gain, and harmful on a shared host |
| A loop moves itself when it sees that it has waited | Acts only after the slow requests, and the kernel can bring it back |
| Find the data directory's interrupt through sysfs | Misses network cards, and stacked devices need special cases |
| **Read `/proc/interrupts` each second, and leave out a processor with four times the mean rate** | Follows `irqbalance`, and does nothing for multi-queue devices |

At most one processor in eight is left out, so smaller hosts lose none. Flushes, merges and other threads of lower priority
still use it. The main thread keeps the operator's affinity, which is how a later `taskset` is noticed.

## Result

Switching it every 1.2 s in [the quiet run](commit-pipeline.md#measurements) showed no difference: west's p99 was 27.5 ms with
and 27.8 without. That is about 10 s per variant, too few to meet an event that strikes one second in 30. The evidence for the
change remains the earlier experiment with `taskset`.

Pinning the log threads *to* that processor, and keeping the emulator off it, saved 3 us per write and 0.3 ms of the median,
since a sync's three wake-ups then cross no processors. It was not built: the busy interrupts need not be those of the log's
disk, and a pinned log thread cannot leave a processor that another program fills. [It was built later](thread-placement.md), when the
flushes that were left on that processor turned out to delay every sync.
