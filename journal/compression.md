# Compressing table files

## Problem

Table files took 44 bytes per key, or 330 GB for the carrier's data. The aim was half of that, with no worse p99 or processor time.
Disk space, snapshots, backups and cold scans all follow those bytes.

The floor for a loaded parcel is about 220 bytes: 106 for its random text, and about 8 for each of 12 events, plus 19 of filters.

## Two designs

**A library with a dictionary.** Each row block is a zstd frame, with a dictionary of 16 KiB that is trained on the first 1 MiB. It needs no
knowledge of rows. Commit 5f2b8416 holds it, as `tests/unit/tables/dictionary_block.h`, and 716f348f removes it. It was built and measured
for blocks only, and never stored in a file. Its times omit the training.

**[Column blocks](../docs/formats/table-files.md#column-blocks).** Numbers are bit-packed by column, so one row can be decoded alone, and the
block's size is known after every row, so it fills exactly one page. Text is packed by its alphabet, or is one zstd frame if that saves a quarter of the block.

`block_benchmark`, the best and the worst of three runs on a machine with a load of 50. A merge is a scan and a write.

| Rows | Encoding | Bytes per row | Pages per point read | Write, ns per row | Scan, ns per row | Point read, µs |
|---|---|---|---|---|---|---|
| Events | None | 32.9 | 1.00 | 35 to 45 | 18 to 22 | 0.26 |
| | zstd | 26.0 | 1.79 | 247 to 287 | 75 to 84 | 4.0 to 4.4 |
| | **Columns** | 12.3 | 1.00 | 93 to 109 | 31 to 41 | 0.55 to 1.0 |
| Parcels | None | 195 | 1.00 | 51 to 70 | 18 to 24 | 0.18 to 0.20 |
| | zstd | 135 | 1.69 | 833 to 1,039 | 252 to 322 | 3.6 to 4.7 |
| | **Columns** | 121 | 1.00 | 300 to 323 | 82 to 91 | 0.46 to 0.62 |
| Route index | None | 9.5 | 1.00 | 26 to 36 | 17 to 24 | 0.39 to 0.52 |
| | zstd | 7.7 | 1.81 | 90 to 114 | 37 to 50 | 5.3 to 6.7 |
| | **Columns** | 6.8 | 1.00 | 52 to 69 | 13 to 21 | 0.47 to 0.70 |
| Orders | None | 52.4 | 1.00 | 41 to 68 | 15 to 25 | 0.23 to 0.42 |
| | zstd | 35.9 | 1.68 | 342 to 464 | 110 to 148 | 4.0 to 5.4 |
| | **Columns** | 34.2 | 1.00 | 172 to 258 | 79 to 99 | 0.82 to 1.3 |
| Words | None | 2,048 | 1.00 | 505 to 667 | 25 to 62 | 0.12 to 0.21 |
| | **zstd** | 1,025 | 1.50 | 12,900 to 16,700 | 3,400 to 4,400 | 3.0 to 4.6 |
| | Columns | 1,093 | 1.75 | 11,300 to 15,600 | 2,700 to 4,500 | 7.7 to 11.8 |
| JSON | None | 515 | 1.09 | 174 to 236 | 132 to 194 | 0.14 to 0.24 |
| | **zstd** | 100 | 1.19 | 1,061 to 1,719 | 511 to 740 | 2.6 to 3.7 |
| | Columns | 104 | 1.30 | 1,244 to 1,656 | 459 to 617 | 5.6 to 7.7 |

That is level 1. Level 3 saves at most a further 11%, and level -1 leaves a parcel at 190 bytes. Column blocks stay: they win by far on narrow
rows, and the dictionary's gain on wide text is 4 to 6% and a few microseconds of a disk read. Either compresses words at only 130 to 180 MB/s per thread.

## Each step by itself

| Change | Effect |
|---|---|
| A column stored as its difference from an earlier one | Events with exact deadlines: 16.1 bytes |
| A fitted line instead of the difference | 11.6 bytes. Most of that is because the benchmark derives a serial number from the timestamp; real devices would give less |
| A common step per column | Loaded files: from 317 to 294 bytes per parcel. My sample had exact deadlines, but real ones are rounded, and a prediction left 23 bits of noise |
| The size of a row without compression includes its sequence number | Route index: from 9.3 to 6.8 bytes. The writer had wrongly judged its column blocks useless |
| zstd must save a quarter of the block, not a fifth of the text | Orders: from 29.9 to 34.2 bytes, and a point read from 4.8 to 1.1 µs |
| 8 KiB of text per block instead of 12 | JSON: from 97 to 104 bytes, and from 10.2 to 5.6 µs |
| Size estimates interpolate within a block | `ANALYZE` of 30,000 narrow rows: from 9% too many to within 0.2% |

Extents, runs and the file size stay in uncompressed bytes. Stored bytes would give fewer files, but a step's rows, and so its time and filters, would
vary a hundredfold with the data.

## In a cluster

`large_data.py evening-sort`: five nodes on one machine and disk, 6 million parcels, 450 MB each, 30,000 writes a second for 50 s. The first two
rows are 82e4a9bc, alternating. Every data check passed.

| | Loaded files, MB | Table bytes written per write and node | Reads per own write | CPU, µs per write | p99, ms | Cores lost to the host |
|---|---|---|---|---|---|---|
| Compression off | 3,645 / 3,647 / 3,645 | 370 / 440 / 455 | 1.63 / 1.85 / 1.83 | 319 / 297 / 306 | 8,716 / 212 / 29.6 | 6.7 / 1.0 / 0.1 |
| On | 1,767 / 1,764 / 1,755 | 269 / 283 / 260 | 1.75 / 1.76 / 1.76 | 299 / 313 / 318 | 457 / 29.8 / 44.3 | 1.2 / 0.0 / 0.4 |
| 8ca1328, one run | 3,660 | 1,034 | 1.31 | 322 | 807 | 2.6 |

The files have 48% of the bytes. The p99 follows the host, and is equal in the two quiet runs. The CPU ranges overlap; those two runs differ by 2%, which
is what the block times predict. The excess of reads over 8ca1328 had [another cause](merge-policy.md#more-reads-after-a-load), which was fixed after these runs.
