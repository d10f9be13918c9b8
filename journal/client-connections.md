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

## Memory and logins with TLS

A node with a 900 MB budget holds 2,040 connections, or 3,400 after a site's loss, and their memory is taken from the key filters. We compared a node's anonymous memory with 100 and with 4,100 benchmark connections, each with 13 prepared statements, and listed OpenSSL's allocations through `CRYPTO_set_mem_functions`.

| Per connection | Before | After |
|---|---|---|
| Idle, in the process | 24.0 KiB | 18.9 KiB |
| Of that, the handshake's two P-384 keys, which OpenSSL keeps | 4.3 KB | X25519 keys instead |
| Of that, the input buffer | 2 KiB | None while idle |
| Of that, OpenSSL's `SSL` object, cipher contexts and session | 12 KB | The same |
| The kernel's socket, file and epoll entry, by the slab sizes | 3.9 KB | The same |
| A fiber's stack during a request, and its page table | 12 to 24 KiB, and 4 KiB | The same, but returned later |
| The server's CPU time per handshake, on a busy machine | 4.6 ms | 0.9 ms |
| The libpq client's CPU time per login, with its 13 statements | 6.7 ms | 4.5 ms |

The server used to follow the system's preference for key exchange groups, and this machine's puts P-384 first. It now accepts PostgreSQL 18's two groups. A client that offers P-384 first needs one more round trip, and one that supports neither group is refused, as by PostgreSQL.

The fiber pool never shrank. One pause of the commits gives every connection a fiber, which by the table is 40 to 80 MB for good. The pool now frees one stack per 256 requests while it has a spare one, so at the peak it returns about 50 a second, and a steady load creates none.

What remains is mostly OpenSSL's. Kernel TLS would not free the `SSL` object, and these kernels lack it. A record layer of our own, keyed by OpenSSL's handshake, would save about 12 KB and, by the profile, up to 10 us per request. We did not write one, because TLS belongs in a library.
