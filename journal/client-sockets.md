# Client sockets: epoll against io_uring

## Problem

A third of the SQL threads' time is in the kernel, and each request makes a `recv` and a `send`. io_uring can batch both.

## What was built

Commit `5deb525` holds the io_uring version, and `33122fe` removes it. Each loop waited in one `io_uring_enter` with deferred task work. It received through multishot requests into a ring of provided buffers, and submitted all replies of a turn together. OpenSSL ran over it through the same BIO, and a connection moved to the ring after its login. The protocol tests passed both ways.

A second idea was to sleep until 250 us after the start of the last turn, so that fewer events wake the thread. It was a few lines and was not committed.

## Measurement

`evening-sort` at 60,000 a second with 10,200 TLS clients and 500,000 parcels, on five emulated nodes with three SQL threads each, on an otherwise idle 32-core virtual machine. The nodes of one run used different variants, which rotated over six runs, so each comparison shares its host's state. The figures are microseconds of the SQL threads per own commit, over 5 s; a cell with two values had two nodes.

| Run | epoll | io_uring | epoll, sleeping | io_uring, sleeping |
|---|---|---|---|---|
| 1 | 102.2 | 102.0, 101.3 | 108.4 | 107.5 |
| 2 | 101.6 | 103.0 | 107.8, 108.0 | 103.2 |
| 3 | 106.7 | 107.9 | 114.6 | 110.0, 110.3 |
| 4 | 108.3, 109.6 | 106.5 | 115.6 | 109.6 |
| 5 | 98.6 | 96.3, 97.7 | 104.4 | 102.7 |
| 6 | 98.6 | 99.0 | 105.4, 105.4 | 100.3 |

io_uring ranged from 2% better to 1% worse. Containers often forbid it, so epoll would have had to stay as well; only epoll stays. The loops were about 40% busy, and a saturated loop, with larger batches, was not measured.

Sleeping cost 6% more. The guess was that wake-ups dominate, but there were only 0.68 per commit to begin with, because outcomes arrive in batches. Sleeping lowered that to 0.60, and added a timer and a system call to most turns.

## Where the time is

A profile of one node at 8,000 a second with 2,000 TLS clients, on a busy machine, explains the result. Of the SQL threads' samples, 36% were in the kernel, 35% in Quorate, 15% in OpenSSL and 4% in jemalloc. `send` took 24%, of which 22 points were inside TCP and 13 of those were the receiver's side of the loopback interface. `recv` took 4%. Batching removes the entries into the kernel, not that work. No function of Quorate or OpenSSL exceeded about 2%. The largest avoidable item was 6% for the `eventfd` writes with which these threads wake others.
