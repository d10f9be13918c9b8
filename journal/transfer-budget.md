# One transfer budget per donor

## Problem

Each joiner and each backup limited only itself. Two returning nodes and a backup took three times
`transfer_rate_limit` from one donor, whatever that did to its commits. The target is a p99 within 1.2 times.

## The signal

A transfer competes for the disk, the processors and the link, and which one matters differs by machine. So the budget follows
the result: the 99th percentile, per 250 ms, of the donor's own commits and of each batch's time until it is applied.
The second kind covers a donor without clients.

The usual latency is learned from the intervals in which at most the minimum rate was sent. Latency that rises for another
reason therefore drives the rate to its minimum once, becomes the usual one, and releases the rate again.

## Options

The model in `transfer_rate_test.cc` has a harmful case, whose latency grows with the rate above 80 MiB/s, and a noisy one, whose
latency jumps every 500 ms regardless. The limit is 200 MiB/s.

| Rule | Harmful: p99 | Noise |
|---|---|---|
| 15% above the usual median; down by 0.7, up by 1.15 | 1.23 times | |
| 10% above it; up by 1.1 | Within 1.2 | A real snapshot on a busy machine ran at 74 MB/s |
| And at least the usual 90th percentile | Within 1.2 | 118 MiB/s in the model, 115 MB/s in that run |
| **And 6% more; down by 0.8, only while the latest interval is high too; up by 1.07, or by 2 once far below** | Within 1.2 | Over 160 MiB/s in the model |

My first rule looked right only because its model had no noise. A search over 96 combinations showed that the fast recovery matters
most: a spike with another cause ends abruptly, while a transfer's own effect fades near the limit.

## The designs of commit 3f28fe8

| Design | Decision |
|---|---|
| A site's second node fetches from the first | Ported. At first it rarely applied, because a node that was verified before its neighbor stayed with the distant donor |
| Short catch-ups yield, and avoid the sequencer | Ported |
| A thread for compression | Ported. It never waits for the disk, so the bypass for a stalled disk is gone |
| Several donors for one log | Not ported. It gained only on a test path of 55 MB/s inside a site. Donors in other sites would load the links that commits use |

## At the peak

One snapshot of 1.5 GB ran within a site under 60,000 writes a second, with 500,000 cached parcels. It reached 199 MB/s, 95% of the limit,
and the data check passed. The median second's p99 went from 47 to 222 ms, and the budget hardly fell. The host took five cores away during
that run, so it does not show what the transfer cost. It does suggest a weakness: large spikes before a transfer raise the tolerated
latency for its whole duration. The bound of 1.2 times is therefore shown only in the model.

The catch-up of 45 million entries has no result on this design. Its one run, on the same host, was stopped after 380 s, of which
building the backlog probably took most.

A later run on a quieter host (`transfers.py snapshot --duration 55 --parcels 1000000`) sent one snapshot within a site and one between sites, at 180 and 186 MB/s.
The median second's p99 went from 37.5 to 37.1 ms, and from 22.7 to 24.2 ms. The first had 2.6 cores of steal time, and a worst second of 2.3 s, which came from the clients of
central and not from the donor's site. The second's worst was 29 ms.

Ten catch-ups of 45 million entries were attempted on a machine with a load average of 80 to 150. The cluster could not carry 25,000 writes a second there, and held 58 elections.
The first catch-up had not ended after 12 minutes, and was stopped. It says nothing about the target.

On an idle machine, one catch-up of 48 million entries took 106 s, at a mean budget of 108 MB/s. The median second's p99 went from 25.5 to 27.4 ms, and the worst second had 178 ms.
The joiner shares the disk with the others there, so the budget trades the time for the p99. [Separate machines](separate-machines.md#release-040-again-a-lost-site-and-the-long-catch-up) were no faster.
