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
| GnuTLS for clients | 0 to 4 us per write, for a second library. [Tried later](client-tls.md) |
| Kernel TLS | The test machines' kernel lacks it, so it was not measured |
| Prefetching OpenSSL's 7.6 KB of state | 1 to 2%, within the noise |
| Plans compiled to straight-line key operations | Not built. They would still encode rows and buffer writes, so at most half of the operators' 9% could go |

## What limits saturation

`measure.py peak --closed-loop --parcels 1000000 --duration 10` on an idle 32-core machine, with [the profile](profile-guided-optimization.md) and without the data check:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Writes a second | 129,097 | 167,465 | 156,447 |
| Steal time, processors | 0.6 | 0.2 | 1.0 |
| The servers' us per write; the SQL loops' part | 144; 72 | 113; 65 | 116; 70 |
| The client's us per write | 47 | 43 | 45 |
| Time that the busiest loop was runnable; the busiest client thread | 83%; 79% | 93%; 94% | 94%; 91% |

The client's eight processors end at 170,000 to 185,000 a second, and the busiest loop is as near its limit. With processors divided
perfectly, 156 us in all would allow 205,000. So 250,000 needs 128 us for both sides, or clients on another machine.

At 4,000 writes a second and node, the client's time is 64% kernel, 16% OpenSSL, 8% libpq and 6% its own code. Read-ahead and released buffers on libpq's TLS object, for one
`recv` per reply instead of two, took it from 49.1 / 47.9 / 48.8 to 46.9 / 46.8 / 48.4 us. That does not justify reaching into libpq, and was not kept.

A profile of the loops at that rate bounds the remaining designs, none of which was built: operators without their reads and writes 5%, Bind 5%, the replay log
with its trace 2%, resuming cold stacks 2%, and clocks 1%. The kernel has 35% and OpenSSL 13%.

With the reroute as a function (`function-sort`), the loops took 71.4 / 68.3 / 68.6 us beside 72.5 / 71.2 / 71.0, and no reroute aborted, against 336.

## Wake-ups and instructions

A later attempt started from 172 to 177 us per write at the peak, and 101 us at a saturation of 199,000 a second. It missed 120 us, 80 us and 250,000 too.
Unless stated, the figures below are from a busy 32-core virtual machine, where simultaneous equal nodes differ by 2 to 5%.

**Wake-ups.** A thread that only waits for an `eventfd` used 11 to 50 us per wake-up here, and its waker 4 to 20. An idle machine gave far less, in three runs: 4.3 to 5.6 us, and 4.0 to 5.2 for the waker.
With a timeout of 0.7 ms the woken thread used 11.7 to 13.7 us through `ppoll`, and 10.3 to 11.1 through `epoll_pwait2`. At the peak the loops wake 0.67 times per write, and the pipeline's threads about
0.5 times. That is 11 to 15 us, so most of the distance between the peak and saturation is not the wake-ups themselves. Cold caches and the work per batch are the likely rest.
Every known way to have fewer delays a commit: paced turns, above, [longer batch intervals](commit-pipeline.md#measurements), and fewer loops. One run each on the idle machine, at 60,000 writes a second, for
15 s with a million parcels, after the changes below, with a new profile and without the data check:

| Loops per node | The servers' us per write; the loops' part | p99 in east, central and west, ms | Steal, processors |
|---|---|---|---|
| **3** | 161; 82.4 | 18.9, 18.7, 27.9 | 0.03 |
| 2 | 157; 77.5 | 19.7, 19.3, 28.5 | 0.11 |

The run that gave 172 to 177 us was longer and had more data, so these do not measure a gain.

**Instructions,** by callgrind, per request of `evening-sort` in the release build:

| | Thousands | Share |
|---|---|---|
| The program | 29.5 | 60% |
| Of that, operators and executions without their reads, writes and row formats | 3.2 | 6% |
| Of that, recording and encoding reads, three quarters of them of the catalog | 3.1 | 6% |
| OpenSSL | 11.7 | 24% |
| The C and C++ libraries, the allocator and unwinding | 8.0 | 16% |

User space is 60% of a loop's time. So plans compiled to straight-line key operations could save at most 4% of it, or 2.5 us, and they were not built.

**Cache misses.** One loop in a closed loop of scans took 41 us per write with 64 connections and 100,000 parcels, 51 us with 680 connections, and 58 us with 2 million parcels too. A dependent load
within 16,384 pages took 23 ns with huge pages and 62 ns without. With one page in every 8 MiB, as on the fibers' stacks, it took 625 ns.

| Design | Its own gain | Kept |
|---|---|---|
| A fiber that resumes between a turn's stages prefetches nothing | 1,070 instructions per request with 16 connections, less with cold ones | Yes |
| A short path for decoding reads, and the last byte compared first | 960 instructions | Yes |
| Catalog reads skip the write buffer, and the read-set is allocated once | 870 instructions | Yes |
| The prefetch covers the whole table of prepared statements | None visible in the profile | Yes |
| These four together, in the test build | 65,050 instructions per request become 62,830. Two nodes beside two others made 10,899 and 10,755 writes a second against 10,687 and 10,611 | |
| The pool keeps 64 idle fibers | `munmap` was 0.5% of a loop. Not measured after the change | Yes |
| Liveness checks share a wake-up, and skip connections with input | Up to 160 of a loop's 1,700 wake-ups a second, by arithmetic | Yes |
| [Hot code packed into 1 MB](profile-guided-optimization.md#the-layout-of-the-code) | None | No |
| At least 128 slots in each of jemalloc's thread caches | The allocator fell from 4.0 to 3.2% of a loop, for megabytes per thread | No |

Wrong guess: above 40 ms of latency TCP acknowledges each request separately, which I took for a large part of a saturated loop. It was 1.6%.

**The roofline,** from the earlier tables. Saturated, a write costs 32 us in the kernel and OpenSSL before any SQL runs, about 36 us in the other threads, and about 40 us in the client. That leaves 12 us for SQL
under a limit of 80, and 16 us at 250,000 a second on 31 processors. SQL takes about 33. At the peak the kernel and OpenSSL take 42 us and the other threads 70, which leaves 8 of 120.
