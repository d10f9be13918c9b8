# The wait before the submission

## Problem

At full size, two hosts lost half of their processor time, and their clients queued for 10 s. The stages of a commit showed under 1 ms for `submission`
and tens of ms for the rest, because they begin when the commit is submitted. The wait was in the sockets and in the SQL loops.

## Options

| Source of the start time | Verdict |
|---|---|
| The return of `epoll_wait` | Misses the time in the socket, which is all of a pause. Not built |
| The lateness of a timer in each loop | Sees pauses, but not how many requests they delay. Not built |
| `TCP_INFO`'s time since the last data | One more system call, with the resolution of the kernel's tick. Not built |
| **`SO_TIMESTAMP`** | The peers' UDP socket already makes the kernel stamp every packet. A sampled read is a `recvmsg` instead of a `recv` |

The stamp is that of the last packet read, on the wall clock, so its age is limited to 0 to 60 s.

There are two histograms. The wait until the submission or reply includes execution, so one report or lock wait raises it on a healthy node. The part before
execution does not, and is the one to compare between nodes. A pipelining client raised it with its own earlier requests, so it now starts at the read for those.

A fixed sample of one in 16 would miss a pause with few clients. The period instead doubles or halves, from 1 to 64, towards one sample per millisecond and loop.
A request that is not sampled costs a few branches and a counter.

The wait is not in the breakdown of the slowest commits. That samples one commit per batch on the protocol thread, so every submission would have to carry its arrival time, and every read to ask for it.

## Results

Both were measured at a load average of about 100 on 32 cores.

- Three nodes each served 1,000 `SELECT 1` a second from 200 connections, and one was stopped for 60 ms of every 100. Its mean wait before execution was 14.2 ms, with 30% above 25 ms. The others had 0.1 ms and none.
- The SQL thread's processor time for a prepared `SELECT 1`, as the median of 20 alternating runs for each of three processes: 13.6, 13.7 and 14.2 us before, and 12.9, 14.1 and 14.4 us after.
  An earlier comparison of one process each gave 11.4 and 12.3 us, which is within that spread.
