# Baseline

The baseline for all later comparisons is commit `117d6725181db8094772883f3cb077ae3fd556af`, the first on which `evening-sort` runs end to end.

## First run on the emulated network

```sh
quorate dev up --directory cluster --emulate-network --set memory_budget=4GiB
quorate-bench evening-sort --directory cluster --rate 25000 --parcels 1000000 \
  --warmup 10 --duration 20 --retention 5
```

Five nodes, 10,200 connections and the emulator ran on one 32-core virtual machine, once. Compilers and other tests shared it, at a load average of 62 to 67, so the latencies mostly measure waiting for a processor. The programs were built just before the last rebase of that commit, without its latest changes to the transport's pacing.

| | Count | p50 ms | p99 ms | p99.9 ms | Aborts |
|---|---|---|---|---|---|
| All writes | 499,776 | 27.3 | 97.3 | 166.9 | 316 |
| east | 200,321 | 25.6 | 88.6 | 126.0 | 121 |
| central | 199,756 | 24.3 | 106.5 | 197.6 | 103 |
| west | 99,699 | 35.1 | 102.9 | 150.5 | 92 |
| Tracking | 45,341 | 2.1 | 31.0 | 60.2 | 0 |
| Linearizable tracking | 5,070 | 26.9 | 92.2 | 150.5 | 0 |

The rate was 25,005 per second, with no failure and a longest commit gap of 13 ms. The five servers together used 252 us of CPU per write, and the client 37 us. The data check passed.

## What failed

The same run with 10 million parcels, at a load average of about 95, did not finish loading in 165 s. The sequencer changed 13 times in 80 s, and the load slowed to a crawl near its end. Four `COPY` statements on one node were still running a minute after that node had left the primary component, which also kept SIGTERM from finishing.
