# Incremental snapshots

## The problem

A node that was away for longer than the log received everything: by estimate 20 minutes for 400 GB within a site, and 3.4 hours for
4 TB. It also needed room for two copies. Most of a long history is in files that nobody has rewritten.

## Options

Measured on 8 million parcels with their events, whose snapshot had 2,656 MB:

| Missed writes | Log | Files written since | Changed rows only |
|---|---|---|---|
| 673,000 | 166 MB | 201 MB | 82 MB |
| 2.8 million | 692 MB | 399 MB | 283 MB |

Changed rows are smaller, but a removal has no sequence number and merges drop it, so they need a second protocol that reconciles
keys. Files need no decoding or applying.

## The rule

`src/storage/tables/increment.h` has the rule and its invariant. At each key the donor retains its oldest consecutive extents whose
files are not newer than the joiner's position, and sends the others. The joiner keeps its rows only where an extent is retained.

- **Expiry needs no further rule.** A change of `ttl` is a row, and travels in a newer file. A row that only one node has dropped has
  expired at every later position. A merge that drops an expired row above an older run writes a removal.
- **The joiner need not stand still.** A row that it keeps has not changed between the base and the donor's position, so any of its
  states between them will do. It therefore names its flushed position without a flush, pins no file during the transfer, and can
  resume after a restart.
- **The history.** The request names the opening of the base's epoch, with its sequencer's boot. The donor must have the same one.
  Diverged nodes ignore each other's heartbeats, so neither is ever the other's donor.

`increment_model_test.cc` runs three stores on one log with discards, expiry, changes of `ttl` and pauses. Joiners become donors.
Each row below was planted once:

| Planted bug | First failing seed |
|---|---|
| The joiner keeps rows where no extent is retained | 1 |
| An old file above a rewritten one is not sent | 1 |
| Such a file's extent is sent whole, not cut | 1 |
| The received runs go below the joiner's | 1 |
| A file one entry newer than the base is retained | 1 |
| File numbers may collide | Within the default 40 |
| A merge writes no removal for an expired row | 21 |
| The checksum ignores changes of `ttl` | 1 |
| Kept extents are not split at the donor's partition boundaries | Between 41 and 600. A later edit of the manifest names an unknown extent |

## File numbers

Every section's checksum includes its file's number, and the two nodes' numbers collide. A second number in the descriptor would
change the format of every manifest. Renumbering all received files would write them twice. Only a received file whose number a
kept file has is copied, section by section.

## The checksum

The comparison comes before the installation, so a mismatch changes nothing, and no client can read an unchecked copy. A marker in
the log, as `verify` uses, would make every node scan, and only after the installation. The donor scans during the transfer, and the
joiner after it. The scan also reads every block that the joiner keeps, so damage there leads to a full snapshot.

This is the part whose time grows with all the data, not with the change. Per-file digests would avoid it, but the nodes' files
differ, and expiry changes a file's live rows without a write.

## Result

Three processes held 3 million parcels with 12 events each, or 42 million keys. One missed 514,000 `evening-sort` writes. These are
single runs over loopback, without clients, with four background threads, and with a load of 100 on the machine's 32 cores.

| Snapshot | MB | Seconds | Processor seconds: donor | Joiner |
|---|---|---|---|---|
| Full | 949 | 4.7, at the rate limit | 5.6 | 3.1 |
| Incremental | 75 | 2.9 | 3.7 | 3.3 |

The checksums take nearly all of that time, at about 13 million keys per processor second. By extrapolation, 400 GB need 10 processor
minutes on each node. So the gain is greatest between sites, and in disk space. The joiner had no merge debt afterwards, and wrote
4 MB in the next 20 s. The model test has passed 1,000 further seeds.

## What remains

The [rule for changing donors](donor-changes.md) measures only the transfer of files. A joiner waits for a slow donor's checksum for as
long as that donor answers. Applying the rule to the scan would discard the received files to try each other donor, even if all
are equally busy. The effect of the scan on the donor's clients has not been measured.
