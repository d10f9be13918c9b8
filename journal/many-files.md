# Tens of thousands of table files

## Problem

400 GB are about 8,000 files, and 4 TB are 80,000. Every flush and merge step sorted all extents, rewrote both manifests, and moved at
most one file. Assigning 8,000 loaded files to the oldest run took 120 s and wrote 10 GB of manifests, which no metric counted.

## The manifest

| Option | Verdict |
|---|---|
| A log of edits with a checksum each | Every prefix is valid, which is [how RocksDB lost every file](startup-validation.md) |
| One manifest per partition | The events are one partition with most of the files, and a flush would need an atomic commit across several |
| Larger files | Divides the cost by a constant, and multiplies the memory and the duration of a step |
| **Edits appended inside the one record, whose size and checksum are then overwritten** | Chosen. A torn copy is invalid or old as before, the number of syncs is the same, and a checkpoint gets no new file |

A rewrite used to repair a deleted or outdated copy as a side effect. An append therefore first compares the copy's size and checksum
field. Damage inside a copy now lasts until the next rewrite, at the latest the first commit after a verification.

## The layout

Layouts share the runs that an edit does not touch, and each run keeps its sums, so the merge policy visits runs instead of files. A step still
copies the extents of the runs that it changes. A tree of extents would avoid that, but cursors rely on a run being one array, and
the copy is small beside the step's own 0.3 s or more.

## Results

"Before" is from synthetic descriptors on a real disk. "After" is `layout_benchmark`, one run on a machine with a load of 30 to 100. Its
simulated disk has no syncs, but sums all files' sizes on each write, which is a third of its samples at 8,000 files. So only orders of magnitude compare.

| | 8,000 files, before | After | 80,000 files, before | After |
|---|---|---|---|---|
| Manifest bytes per flush | 1.6 MB | 196 | 16 MB | 200 |
| Commit of a flush, ms | 28 | 0.6 | 204 | 14 |
| Step of a merge with the base run, ms | 31 | 4.9 | 256 | 140 |
| Planning with nothing to do, ms | 3 | 0.05 | 52 | 2.3 |
| Filter allocation, ms per 250 ms | 11 | 1.6 | 255 | 2.5 |
| Moving all files | 120 s, 10 GB | 0.1 s, 2.5 MB | 5.7 hours, by arithmetic | 3 s, 28 MB |

The filter allocation gains most from running less often. The two samplers visit at most 4,096 and 2,048 files per pass.

## Descriptors

With 8,001 files and a limit of 8,192, a node was ready and closed 19 of 20 connections. A cache of descriptors would remove the limit, but
puts `open` on the path of a point read, and an open descriptor is what lets a node restore a deleted file. The files are now counted:
they lower `max_connections`, and a node with nothing left for clients is not ready, or refuses to start.

## Deletion

Freeing any backlog within 60 s meant 4 GB/s after a `DROP` of 240 GB, on all nodes at once. At [0.3 s of delayed syncs per GB](evening-peak.md)
that is a stall. The limit is now 256 MiB/s, and rises once the backlog exceeds the free space. That follows from the arithmetic: no disk
here holds such a table.
