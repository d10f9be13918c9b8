# The network emulator

## Problem

Latency figures need real packet loss at MTU 1500, and the emulator shares the machine with the cluster that it measures. It forwards in user space between TUN devices, so that it needs no queueing discipline from the kernel.

## Decisions

- **Offloads stay on.** A segmented buffer of up to 64 KiB crosses the TUN device in one read and one write. Loss is drawn for each 1500-byte packet inside it, and the buffer is split only around a lost one.
- **Polling every 250 us under load.** Senders then do not wake the forwarder. It adds at most that much in each direction: a 30 ms round trip measured 30.4 ms on average.
- **Anonymous namespaces**, held by descriptors. There are no names to collide and nothing to clean up after SIGKILL.
- **A veth pair from the host to each site**, so that clients and administrative commands need no namespace and still reach a site that is cut off.

## What failed

**Real-time priority.** With `SCHED_FIFO` and two or three emulators on a half-idle machine, benchmarks showed commit gaps of up to 470 ms and p99s of 190 ms or more at no or little loss. With nice -20 instead, three at once had p99s of 15 to 25 ms. Presumably threads were left queued behind the forwarder on its CPU.

**A thread per site by default.** At the main job's load it used 1.1 cores against 0.5 to 0.65, because each thread polls. It remains as `--threads`, for traffic of many small packets such as paced TCP over dozens of connections, which saturated one thread.

## Capacity

One thread, one run each, on a machine at load 55:

| Traffic over the 30 ms link | Result |
|---|---|
| 8 TCP connections, no loss | 2.8 Gbit/s |
| `transport_benchmark`, 60,000 and 150,000 transactions/s (1.0 and 2.4 Gbit/s over all links) | 0.4 to 0.65 cores |
| 1 Gbit/s of unsegmented UDP, 85,000 packets/s | 984 Mbit/s arrived, but the round trip rose to 75 ms on average |

The last row is the limit: the cost is per buffer, not per byte.
