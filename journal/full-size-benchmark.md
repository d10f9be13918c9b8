# Measuring at the carrier's size

## Problem

The published runs kept events for 30 s, so a parcel had almost none, every row was cached, and clients skipped TLS.
The carrier has twelve events per parcel and ten times more data than memory.

## Decisions

These were made by reasoning.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Reaching the steady state | Load events whose ages are spread over the `ttl` | A warm-up of one `ttl` takes 58 minutes at 12 GB, and 32 hours at 400 GB |
| Events that expire during a slow load | Date them one `ttl` later | Dropping them gives a slower loader a smaller database |
| Checking 192 million loaded events | They are a function of the load's time, which a table stores. Each node returns a count and a sum per range | Fetching them from five nodes is about 80 GB. A ledger would not survive `--skip-load` |
| TLS | libpq's default, which uses it when offered | Requiring it would exclude a PostgreSQL peer without a certificate |

The whole check takes 140 s after a one-minute run.

## What each run found

Five 8-core virtual machines, 16 million parcels and a cap of 1.2 GB. Single runs of 60 to 120 s at 60,000 writes a second.
The machines differed between some rows, so the rows do not isolate one change each.

| Server | Client machines | Carried | p99 in east, central and west, ms |
|---|---|---|---|
| 951e4d8, three runs | 3 | 54,200, 52,500 and 50,300/s | Timeouts |
| 951e4d8 at 25,000/s | 3 | All | 97, 77, 57 |
| First table files, budget of 600 MB | 3 | All | 348, 47, 68 |
| Budget of 900 MB, recycled log segments | 3 | All | 71, 49, 58 |
| The same with three SQL threads instead of four | 3 | All | 67, 53, 76 |
| 7e049a1 | 3 | All but 3 reroutes, which [starved](locks.md) | 45, 67, 82 |
| 7e049a1 | 5 | All | 52, 55, 61 |

In the three runs with the largest spread, the worst site had the machine that lost the most processor time to its host:
0.5 to 1.0 cores, against under 0.2 on the quiet ones. Disk reads there took 0.6 to 1.8 ms instead of 0.2.

Reroutes set the p99. They are 5% of the writes and make four round trips, and a round trip inside a site takes at least
3 ms on this network. On a quiet node their p99 was 63 ms, and that of scans 36 ms.

## Wrong guesses

- One load had 13 epochs in 30 s, and I suspected a change to the congestion window that had just landed. The logs showed routes
  failing before the load began, and the same program then loaded without a view change on other machines. The network had been at fault.
- One data check found eight parcels with one scan too many, on all nodes alike. The script had started the run while the
  previous client still had 49 transactions queued. Without that overlap, the same overloaded run passed.
- A test of the loaded events' expiry passed although its table had no `ttl`: one batch of deletions happened to be due.
- The first per-table RocksDB could not be loaded under the cap, so I expected it to lose by a wide margin, and its code was
  removed before its rate was known. [The margin was 1.20](table-files.md).
