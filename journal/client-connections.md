# Serving 10,200 connections

## Problem

A node has about 2,000 connections, and 3,400 after losing a site. Each writing transaction waits 12
to 30 ms for its commit. A thread wake-up costs tens of microseconds on our machines, an idle
connection may use 64 KiB, and the SQL code should stay plain blocking code.

## Design

A few epoll threads own the connections. A connection borrows a stackful fiber while it has input,
and waiting for a commit suspends the fiber. The handshake is a state machine, so a connection that
is slow to log in holds no stack.

- **Stackless coroutines** were not built: every function between the protocol and a commit, a
  barrier or a disk read would have to be one, the executor's inner loops included.
- **Asio** was not used for this port. From its source: a read is first tried speculatively, which
  adds a failing system call per request, and waiting for readiness alone calls `epoll_ctl` each
  time. An edge-triggered loop that remembers a short read needs neither. The same flag sits under
  OpenSSL as a custom BIO.
- **`boost::context::fiber`** tells the sanitizers about switches only in its ucontext build, so the
  runtime calls the underlying switch and annotates it. It also swaps the C++ exception state, which
  makes waiting inside a catch block safe. Confirming a constraint violation does exactly that.

## Measurements

One node, pgbench, on a 32-core virtual machine that other work kept at a load of 60 to 100. Counts
and sizes are unaffected by that; times are noisy.

| Measure | Result |
|---|---|
| System calls for 8,000 prepared point reads (strace) | 8,011 `recvfrom`, 8,007 `sendto` |
| Memory per connection, 10,200 connections that each ran a prepared statement | 5.5 KiB; 22.7 KiB with TLS. Kernel socket memory is extra |
| Node CPU per connection, login and one query | 0.44 ms; 2.9 ms with TLS |

Three quarters of the TLS figure is libcrypto. This machine's OpenSSL configuration prefers P-384,
which OpenSSL 3.0 implements with generic big numbers. The server follows the system's policy.

## Keeping the loop responsive

- **Handshakes are queued.** An iteration takes up to 128 events, so a reconnecting site could hold
  a loop for 128 handshakes. They now run for 0.5 ms per iteration. With 64 clients reconnecting over
  TLS, the p99 of a steady reader was 113, 54 and 74 ms before and 64, 38 and 57 ms after, in
  alternating runs. An earlier series showed no gain (102, 173, 147 against 213, 182, 138 ms). The
  machine was overloaded in both, so the bound is the reason to keep it, not these figures.
- **Texts above 16 KiB are parsed on another thread,** because libpg_query cannot yield.
- **Plan caches and counters are per thread,** so a statement writes no shared cache line.

## Where the origin's time goes

`evening-sort` at 60,000/s on five emulated nodes with 3 million parcels, sharing the machine with
other clusters: the SQL threads used 75 to 87 us per write. Of their samples, 39% were in the kernel
(24% in `send`, which on loopback includes the receiver's TCP processing), 19% in storage reads, and
5% in submitting commits. The session and protocol code has no single hot spot; its samples are
first touches of a connection's cold state.

Tracing iterations longer than 5 ms showed only preemption among the longest: 30 to 150 ms of wall
time held at most 22 ms of CPU for a full batch, with almost no voluntary switch.

The benchmark's own loops were a suspect for slow reads. At 36 to 45 us per write and one thread per
20,000/s, each would be 72 to 90% busy at the full rate, and queue replies.

Two changes were tried and are not in the code, because the machine was too overloaded to show a
difference either way. Both deserve a run on a quiet machine:

- Sleeping up to 200 or 500 us between iterations while 16 or more connections are busy, so that
  senders wake nobody. SQL-thread CPU per write: 60 and 79 us without, 59 and 108 at 200 us, 79 and
  78 at 500 us.
- jemalloc with `thp:always,metadata_thp:auto,background_thread:true`: 2,524 page faults in the SQL
  threads over 6 s, against 7,624 and 2,841 in two runs without it.
