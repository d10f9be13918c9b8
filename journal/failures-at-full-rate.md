# The three failures at the peak rate

The question was whether the fixes of release 0.5.0 to catch-up, eviction and the restart rule hold at 60,000 writes a second. The programs were those of 0d934220. [Another file](measurements-before-0.6.0.md#failures-at-the-peak-on-050) has the results.

## The host was busy

Builds and other tests shared the machine, at load averages of 80 to 220. With `nice -n -10` alone, the cluster carried 10,000 to 45,000 writes a second, because the kernel's automatic groups divide the processors by session first. With a nice value of -15 for its group, it carried 93,000. The latencies still describe that host rather than the product: the median second's p99 was 571 ms before the catch-up, and 185 ms during it.

## Runs that showed nothing

- **The first snapshot had no load.** Rewriting the configuration had put the stopped node back among the clients' endpoints, so the benchmark exited. The script now excludes it again. The reported snapshot used the same cluster and outdated directory, with the script's steps run from a shell.
- **The first power losses came every 3 to 7 s**, with 1,000 connections, so the cluster committed 5,000 writes a second on average. All 32 passed their checks, but none was at the peak. The reported run changed `promise_run.py` in four ways: 40 s before each fault, 10,200 connections on 8 threads, the benchmark's `log_retention_size` of 1 GiB, and a `memory_budget` of 4 GiB with 3 SQL threads.

## Not explained

After a power loss, the first commits came within 3 s, but the rate took 15 s to return to the peak. The caches were cold, and 10,200 clients logged in again; neither was isolated.
