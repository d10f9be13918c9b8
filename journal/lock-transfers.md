# Passing a row on before its commit is stable

## The problem

A row that `READ COMMITTED` blocks increment committed once per round trip, 75 times a second, even if one node had all its clients.
Each block waited until its predecessor's commit was stable, although `UPDATE ... SET n = n + 1` tells its client nothing about the value.

## Options

| Option | Verdict |
|---|---|
| Increments share a lock, and are replayed at the commit | The statement is no longer a mutex, and two holders that then read would deadlock |
| The successor reads all of its predecessors' writes, as a layer over its snapshot | Clients would see values that are not stable |
| The successor keeps its stale value, and the sequencer replays it | A `CHECK` that fails only after the predecessor would give 40001 at the commit, instead of its own error |
| The successor repeats its statement on the one row that it receives | **Built** |

## The design

A commit reserves the oldest waiting point update of each of its rows, names it in its claim with a token, and after its submission
offers it the row. The successor has already run on its snapshot and updated the row. It runs again, as a replay on a
snapshot that has only the schema and the offered row. If that updates the row too, its reply is the same with and without the pending commit, and it continues.

The invariant: a pending update commits only directly after the submission whose value it has read, and no reply depends on that value.

- **The sequencer** grants the successor's request with the commit, and records the token. The successor's claim names that token, and its row is exempt from certification. Tokens end with their epoch.
- **One path handles every failure.** If a write-set with pending updates is rejected for any reason, or the block runs a statement that is
  not listed, it waits for its real grants. It repeats an update only if the row then differs from the offer.
- **The order is kept even then.** A rejected commit still moves its successor to the front. That one may have taken further locks, and would otherwise deadlock with
  a request that it had passed. Only the first submission carries a token, because a later one may have other values.
- **The list** is in `classify_point_write`. A second check at the end of each statement sends errors, missed rows and reads of other rows to the final run, which waits first.
- **Fairness.** While the node's copy of the table shows another waiter, a chain ends after 10 ms. Parked replays are not in that copy, so an endless chain delays them until they queue, after 200 ms.

## What went wrong

The start of a chain was at first kept with the pending update. A block that waited for its real grant forgot it, and
began a new chain, although the sequencer had still preferred it. Sixteen clients of one node then committed 1,892 blocks while
two of another node committed none. The time now belongs to the request.

A tester found a lost commit. After a rejection, waiting for the real grant advances the snapshot, and the second submission was certified from there.
Keys without locks, such as generated ones, had been validated only up to the first snapshot, so another node's row with such a key was overwritten. Each submission now follows that validation.

Testers found three more. A pending lock is still `waiting`, and the check for lost locks reported that as 55P03 whenever any lock of the node had expired.
The repeated update could not read its row's large values. And a new sequencer did not know the successors of a rejected commit, which gave 40P01; each release now names them.

## Measurements

`compare_blocks.py`: 20 clients, five nodes on the emulated network, the `test` build, two runs of 2 s, alternating with PostgreSQL. The machine's load average was 25 on 32 processors.

| Increments a second | Central | East | West | All sites |
|---|---|---|---|---|
| Before, with the `release` build | 76 | 75 | 47 | 67 |
| Transfers | 614, 590 | 600, 604 | 470, 470 | 244, 244 |
| The same at a load average of 55, one run | 426 | 478 | 460 | 220 |
| PostgreSQL | 75, 74 | 34, 34 | 26, 15 | 44, 38 |

Central and east have two nodes each, which take turns, and each turn starts with one round trip. With `RETURNING` the row stays at 68 a second.
An increment that is followed by a cold update and an insert gave 300 in central, 28 in east and 23 in west, against PostgreSQL's 70, 18 and 13, in one run at the higher load.

With [early grants](early-grants.md), pgbench at scale 10 gave 138 and 139 a second with 5 clients, and 896 and 888 with 100, at a load average of about 40. PostgreSQL
gave 134, 135, 293 and 303 in alternating runs of 3 s. `tpcc` with 10 warehouses gave 101 and 239, against 120 and 174, in one run. These do not separate the two changes.

With 200 clients, one run at a load average of 45 gave 392 in central, 502 in east and 590 from all sites, against 2,900 and 1,900 in a simulation without processor time. A chain is
sequential, and each link has three wake-ups and a client's round trip. The likely limit is that a turn of 10 ms has room for only about 14 links; that was not measured.

A block that arrives after its node's last commit was submitted gets no offer. Keeping that offer open would remove the round trip between two chains.

## Checks

`tests/model/lock_transfers.pml` has 315,290 states, and fails without each of four rules. In the simulator, successors write the identity of their predecessor into
the row, and a fifth of the predecessors are rejected; a sequencer that ignores tokens loses an update after 34 seeds.
