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

## What it could not do

Resident filters cannot shrink, so they would exceed a small budget instead of degrading. An iterator hides
its tombstones, so [long runs of them](removed-rows.md) cannot be remembered. A `Get` that misses the
page cache starts again from the first run.
