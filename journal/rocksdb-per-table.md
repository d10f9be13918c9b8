# RocksDB with a column family per large table

This was the cheaper of two designs for data that exceeds the memory. Commit 112584e holds it, behind
`DiskStorageOptions::separates_large_tables`. It lost to [our own table files](table-files.md).

## Design

- A table or index moves to its own column family at half a recent table's size. The flush that moves it
  copies its rows, removes them from the default family, and writes the list of families, all in one
  `IngestExternalFiles()`. A family that the list lacks is a leftover of a crash, and is dropped.
  Small tables stay together, so 10,000 of them cost nothing.
- Those families use universal compaction with about seven runs, incremental merges by key range and at
  most 60% of space amplification. These options were chosen by arithmetic, and not tuned.
- Their indexes and filters are whole and resident, and every file has a prefix filter.
- `DROP` and `TRUNCATE` drop the family.

## Storage alone

`storage_benchmark --parcels 3000000 --events-per-parcel 12 --memory 128MiB --writes 4e6 --rate 60000`
under a cap of 230 MB. One run each on a busy machine, with blocking reads; times are CPU microseconds.

| | Per-table RocksDB | Table files |
|---|---|---|
| Absent key | 12.6 | 5.2 |
| Parcel | 62 | 56 |
| A parcel's events | 192 | 123 |
| Reads per own write | 1.48 | 1.29 |
| Flush and compaction per write | 15.3 | 6.1 |
| Bytes written per byte of log | 6.2 | 5.5 |
| On disk, MiB | 2,946 | 2,011 |

Both loaded and finished in under 110 s. The single leveled family, run beside the first, had not finished
when it was stopped after 175 s.

## On five machines, at full size

It did not survive the loading of 16 million parcels and 192 million events under a cap of 1.2 GB. At 98%
three nodes were killed with 1.16 GB of anonymous memory against a budget of 600 MB, and the files took
22 to 23 GB. The cause was not profiled. Resident filters, and unmerged runs that multiply them, are the
likely one; the smaller run above had hidden that.

After it had finished and merged without a cap, it ran under the cap with a budget of 900 MB. In single
runs it carried 60,000 writes a second at a p99 of 157 ms on 3.5 to 4.7 cores per node, and saturated at
95,300 a second. The leveled layout had carried 54,200 with a budget of 600 MB.

## What it could not do

Resident filters cannot shrink, so they exceed a small budget instead of degrading. An iterator hides
its tombstones, so [long runs of them](removed-rows.md) cannot be remembered. A `Get` that misses the
page cache starts again from the first run.
