# The transport's CPU cost

## Problem

The first working version held the latency floor but used 2.5 cores for five nodes at 60,000 transactions and 3,000 batches a second, and made the emulator use 0.9. That is 40 us a transaction. A profile showed that bytes were not the cost: over a third of the network threads' time was in `epoll_wait`, and most of the rest in per-packet kernel work. Acknowledgements from all to all are 60,000 sends a second.

## Limiting the cycle rate

Under load the thread now sleeps between cycles and handles whatever has accumulated. Senders then never have to wake it, and messages to one peer share a packet. `transport_benchmark`, 0.1% loss, 3,000 batches a second, one 3 s run each at load 5:

| Interval | Transport cores | Emulator cores | West p50, ms |
|---|---|---|---|
| None | 2.65 | 0.88 | 21.4 |
| **250 us** | 2.00 | 0.65 | 22.1 |
| 500 us | 1.73 | 0.63 | 23.2 |
| 1,000 us | 1.26 | 0.41 | 25.8 |

I had expected the cost to fall in proportion; it does not, because the per-byte share stays. A commit passes through six cycles, so each step costs about four intervals of latency. 250 us gives the most CPU per millisecond. The interval is a 48th of the round trip to a majority, so a cluster within one site never sleeps, and a burst allowance spares idle nodes.

The same work costs about half as much on a busy machine, probably because waking an idle virtual CPU is what is expensive.

## Tried without a result

Shorter scheduler slices (`sched_setattr`) and nice -10 for the network, protocol, log and apply threads, switched every 3 s on a real cluster at load 70 to 90. The runs of one setting differed by more than the settings did, so nothing was changed. It is worth repeating on a quiet machine.

## One thread for the transport and the protocol

Running the transport on the protocol thread removes six hand-offs from a commit. On five 8-core machines, in
runs of 25 s at 60,000 writes a second, it saved a follower about a third of a core and no latency: the p50 and
p99 were 21.0 and 44.8 ms, and 19.8 and 39.2 ms with three of the nodes merged, against 20.0 and 36.9 ms. (Another
run with separate threads had 33 and 101 ms, while the host stole 0.8 of the sequencer's cores.) The sequencer's
merged thread was 79% busy at that rate and 91% at 134,000 a second, so it was not kept.

## What remains

At 150,000 transactions of 450 bytes a second, the sequencer's network thread sends 315 MB/s and was 57% to 78% busy at load 60. West's p99 in four such runs was 28, 49, 151 and 183 ms, so on a contended machine that thread is near its limit. Its time:

| Share | Where |
|---|---|
| 37% | Kernel |
| 33% | OpenSSL, and 4% more in `strcmp` for its per-packet parameter look-ups |
| 9% | Copies from message to block to socket buffer |
| 2% | Parity |

Every packet is encrypted once per destination. [Compression and relays](sequencer-bandwidth.md) have since cut those packets. Encrypting a block once for all destinations under a per-sender key, and a sending thread per peer, were not built.

The limit on the cycle rate has since been [replaced by a longer batch interval](commit-pipeline.md#fewer-batches-and-wake-ups).
