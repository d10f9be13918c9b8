# The peak, failures and peers on 0.6.0

These runs are of commit 25b8049e, on an otherwise idle machine of 32 cores. Its compiler profile was that of 5135ed32. [The manual](../docs/performance.md#failures-at-the-peak) has the other figures.

## What the later features cost

`measure.py peak --parcels 3000000 --duration 40` alternated the two servers, with one client program. The ranges overlap. The first run of 5135ed32 directly followed the build.

| | 25b8049e | 5135ed32 |
|---|---|---|
| Write p99, ms | 24.6 / 25.0 / 24.6 | 29.4 / 24.4 / 24.7 |
| Write p99.9, ms | 30 / 38 / 30 | 115 / 30 / 31 |
| Five servers' CPU per write, µs | 147 / 153 / 151 | 158 / 147 / 155 |
| Steal time, processors | 0.01 / 0.05 / 0.02 | 0.02 / 0.02 / 0.04 |

## Commits slow down while connections move

After a kill, the p99 of a 9 s run was 0.6 to 2 s at every site. Commit 747c404c had 42 ms in runs of 18 s. One run of `measure.py failures --faults 'east killed' --duration 14` gave this timeline:

| Seconds after the kill | Event | Commits per 100 ms; 6,000 are offered |
|---|---|---|
| 0 to 1.2 | Two view changes | 4,300 to 9,100 |
| 1.2 to 3.1 | East's 4,080 connections move, which starts after 1 s | Under 100 to 3,900 |
| 3.1 to 4.0 | The backlog commits | Up to 19,300 |
| 5.8 to 7.7 | East has rejoined, and its connections move back | 300 to 5,700 |

So the failure itself costs little, and the slow periods coincide with the logins. The log of central-1 has no commit gap in either period, which points at the clients or the SQL threads rather than at ordering.
Which of them is the cause is not known.

## A pause soon after a start

The silence timeout for the sequencer was 151 to 167 ms 13 s after the start, against 65 ms in the later runs of a cluster. That accounts for most of the difference between gaps of 171 to 243 ms and of 109 to 138.
