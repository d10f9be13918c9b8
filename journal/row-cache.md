# Dividing the memory when it is a tenth of the data

## Problem

At full size a node has 1.2 GB. The default budget was half of that, storage got 322 MB of it, and its
caches 154 MB. Indexes and filters needed nearly all of those, so the row cache was almost empty. The
process peaked at 415 to 470 MB, and direct I/O left the page cache's half unused.

## Measurements

`storage_benchmark --parcels 2000000 --events-per-parcel 12 --writes 4e6`, an eighth of the full size.
Each row is one run, three at a time on a busy machine whose disk stalled them. The counts are therefore
more reliable than the times.

| | Storage memory | Recent table | Tables planned | Reads per own write | Bytes written per byte of log | Flush and merge, us per write |
|---|---|---|---|---|---|---|
| Budget of a half | 42 MiB | 1/10 | 4 | 1.648 | 4.5 | 7.0 |
| Three quarters | 64 MiB | 1/10 | 4 | 1.381 | 5.2 | 6.7 |
| The same with the earlier eviction | 64 MiB | 1/10 | 4 | 1.403 | 5.2 | 6.8 |
| Smaller tables | 64 MiB | 1/20 | 4 | 1.359 | 5.5 | 8.6 |
| Larger caches | 64 MiB | 1/10 | 2 | 1.331 | 5.2 | 6.8 |
| **Larger tables** | 64 MiB | 1/6 | 2 | 1.367 | 3.7 | 4.8 |

- **The budget matters most,** because filters that lack bits turn the insert's absent key into a read:
  that look-up took 21 us at 42 MiB and 8 us at 64 MiB. The default is now three quarters.
- **Two tables are enough to plan for.** In the steady state one fills while the other is flushed and
  recycled. For a backlog or an old snapshot the caches shrink, as they do for any other use of memory.
- **The freed memory goes to the tables.** A node merges five writes for each that it reads for. Against
  larger caches, larger tables save 5 x 2.0 us and cost 0.036 reads, about 2 us.

## Eviction

A row could replace only a row of its own bucket. Buckets are sized for a cache that has all the memory,
so once filters had taken most of it, most buckets were empty and their keys could not be cached. Shrinking
emptied whole buckets, hot rows included. Eviction is now one clock over all buckets with a use count up
to 7. Writes count too: a node sees five times as many of them as reads, on the same keys.

I expected 7% fewer reads and measured 1.6%. With Zipf 0.6 even a perfect cache of 1% of the parcels
answers only 16% of the reads, so no policy can gain much here.

## The apply path

It took 0.9 to 1.0 us per write-set of two rows in every run, and 0.10 of a core at 60,000 a second in a
cluster, of about 3 cores per node. It was left alone.

## Lending unused memory to the caches

The caches had 3/4 x 3/5 x 7/8 = 39% of any machine. The rest was set aside for connections, queries and writes, although 3,400
connections need under 1% of a large one.

| Option | Verdict |
|---|---|
| A larger fixed share | Requests have a quarter of the budget without any measurement, so the sum would exceed it |
| Follow the free memory every 200 ms | A recent table alone varies by a tenth of a small budget, and a row cache that shrinks by an eighth evicts whole heap regions, hot rows included |
| **Borrow the least that was free for 30 to 60 s, less a reserve** | Chosen: `LoanLimit` |
| A request evicts by itself | Visiting the buckets of a 50 GB cache would hold an SQL thread for seconds (estimated) |
| **A request that finds no room waits for the loan** | Chosen: `CacheLoan`. Its unmeasured share shrinks by the loan, so nothing that fitted before is refused |

`evening-sort` on one node in a control group of 600 MiB, with a budget of 450 MiB, 6 million parcels, 18 million events and 12,000 writes a
second. One run each, side by side on a busy machine, for 15 s after 50 s of warm-up:

| | Storage's memory | Peak of the process | Reads per write |
|---|---|---|---|
| Fixed share | 147 MB | 384 MiB | 1.07 |
| With the loan, and up to 7/8 for blocks | 216 MB | 391 MiB | 1.03 |

That wait, of 10 s at most, ends at a cancellation or `statement_timeout`.

At first, eight requests for 120 MB each took a full node with a budget of 1,024 MiB to 1,049. Waiting requests counted as resident in each other's admission, and the
caches' freed pages had not yet returned to the kernel. With both fixed, six runs peaked at 870 to 1,017 MiB, and seven of the earlier build at 929 to 1,012.

Independent testing (a model) then reached 2,313 MiB with 16 threads and 24 requests for 110 MB, and 2,061 on release 0.5.0: each thread was granted the same free bytes. Our first fix had counted admissions for 300 ms, and only during a loan.
Now a request's upcoming bytes count against the measurement until its next check. In simultaneous single runs, the peak fell from 1,481 to 930 MiB, and with 8 threads and 60 MB from 1,036 to 917. Fewer of the 24 succeed: 0 instead of 1, and 2 instead of 4.

Whole parcels gain little, as Zipf 0.6 predicts. The default budget now leaves 2 GiB and a sixteenth to the system, if that is less than a quarter.
By arithmetic, an otherwise idle node's caches then get 71% of 32 GiB and 76% of 64 GiB, but 60% of 16 GiB. That was not run.
