# The floor of the SQL loops' processor time

## Problem

The SQL loops take 113 of a write's 192 us at 60,000 writes a second, and 89 of 133 us saturated. The
aim was to halve their part. [request-cpu.md](request-cpu.md) had left a flat profile, and
[io_uring](client-sockets.md) had gained nothing. The aim was missed: a server that does nothing costs half as much already.

## The floor

`echo_benchmark` reads a request and answers it 16 ms later, when another thread wakes it. These runs had five
loops of 680 connections, as many per loop as in the cluster, on a busy 32-core virtual machine. It has no performance
counters, so misses could not be counted. The variants without an option were local edits. Microseconds per request, alternating:

| Variant | 5,000 a second and loop | 15,000 |
|---|---|---|
| TCP alone (`--plain`) | 20.7 / 23.7 / 24.8 | 15.8 / 16.9 / 14.5 |
| OpenSSL | 34.7 / 32.9 / 34.8 | 26.8 / 24.9 |
| With `SSL_MODE_RELEASE_BUFFERS`, as in the server | 34.4 / 32.3 / 33.3 | 26.7 / 25.0 |
| GnuTLS 3.7, with read-ahead | 33.9 / 32.6 / 32.7 | 22.7 / 23.0 |
| TCP and the AES-GCM calls of a record, with contexts per connection | 25.0 / 26.0 / 34.4 | 18.0 / 18.4 / 17.5 |
| The same with one context per thread, keyed for each record | 24.0 / 25.2 / 24.2 | 17.4 / 18.0 / 16.7 |

`evening-sort` has 1.25 requests per write. With one such loop per node on the same machine:

| Microseconds per write | 4,000 writes a second and loop | Saturated |
|---|---|---|
| The kernel: TCP, the receiver's side of the loopback interface, wake-ups | 29 | 20 |
| OpenSSL | 13 | 12 |
| The rest | 46 | 30 |
| Measured total | 88 | 62 |

On a quiet machine the first total was 107 to 112 us, probably because its idle processors halt. A profile there:

| Part | Share |
|---|---|
| `send`, `epoll_wait`, `recv` | 18%, 11%, 3% |
| OpenSSL | 13%, and about 2% in the allocator |
| Operators, row formats and the write buffer | 9% |
| Reads of the storage | 5% |
| Frames, the replay log and the start of executions | 9% |
| Bind, with the start of the transaction | 6% |
| Commit, of which 2 points woke the protocol thread | 10% |
| Fibers, the loop, messages, unwinding and the rest | 24% |

Release 0.2.0 took 103 to 108 us where 8ca1328 took 110 to 112, in one run each. So frames, nested statements and the
other changes since cost about 5 us. No function of theirs has over 0.6%.

## Designs

Commit `e3960d1` holds the first two with switches that a running server reads, and the next commit removes them.

**Stages.** The fibers of a turn wait for each other after the receive, between statements or before the send. Then one piece
of code runs for up to 16 requests in a row, and the next fiber's state is prefetched meanwhile.

**Paced turns.** After a turn, sockets do not wake the loop for an interval, so each wake-up serves more requests.

Five nodes with three loops each and 10,200 connections ran on an otherwise idle machine, with 3 million parcels. The variants
alternated every 3 s in one run for each table. The other threads' time follows the flushes, and so varies between slices.

| 60,000 writes a second | SQL loops, us | Other threads | Wake-ups per write | p50, ms | p99, ms |
|---|---|---|---|---|---|
| Unchanged | 112.8 / 117.6 / 112.6 | 79 | 0.67 | 16.8 | 29.6 |
| Stages with prefetching | 110.4 / 113.2 / 112.5 | 78 | 0.66 | 17.0 | 31.1 |
| 0.5 ms, but outcomes wake the loop | 111.6 / 110.0 / 114.6 | 84 | 0.48 | 17.3 | 29.1 |
| 1 ms likewise | 102.9 / 101.4 / 106.6 | 82 | 0.34 | 17.7 | 29.6 |
| 1 ms for outcomes too, and stages | 89.9 / 94.1 / 94.5 | 92 | 0.32 | 18.6 | 31.9 |

| Closed loop | SQL loops, us | Writes a second | The busy machine, relative median of about 35 slices |
|---|---|---|---|
| Unchanged | 87.6 / 88.6 / 91.1 | 158,000 | 1 |
| Stages for receiving and sending | 76.9 / 86.6 / 84.4 | 154,000 | 0.96 |
| Also prefetching the next fiber | 81.6 / 79.9 / 85.4 | 157,000 | 0.97 |
| Also a stage per statement | 80.3 / 83.3 / 85.0 | 148,000 | 1.02 |

The rate did not rise. The clients' eight processors were probably the limit.

The stages for receiving and sending stay, in turns of at least eight events and tasks: both machines agree on 4 to 5%, for
30 lines. The further stages disagree. Pacing is not adopted, because it saves 3% of the servers' time for 0.9 to 1.8 ms, and the wait
is the number that matters.

Wrong guess: the difference between 107 and 63 us suggested 80 us of cold caches per wake-up, so I expected 25 us from halving
them. It was 10.

## Not adopted

| Option | Why not |
|---|---|
| Our own TLS 1.3 record layer after OpenSSL's handshake | The largest single gain: about 11 us per write, by the first table. But it is a second TLS implementation to keep secure, beside OpenSSL for TLS 1.2 |
| GnuTLS for clients | 0 to 4 us per write, for a second library |
| Kernel TLS | The test machines' kernel lacks it, so it was not measured |
| Prefetching OpenSSL's 7.6 KB of state | 1 to 2%, within the noise |
| Plans compiled to straight-line key operations | Not built. They would still encode rows and buffer writes, so at most half of the operators' 9% could go |
