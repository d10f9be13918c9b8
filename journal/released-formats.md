# Keeping released formats frozen

## Problem

Work that was written before 0.4.0 was released extended version 4 in place. `Trigger` gained a positional
field, so a catalog with one stored trigger could not be decoded, and every login failed. 138 functions and 10 types
carried the flag `needs_version_4`, which is checked only below version 4, so a `tsvector` column was accepted
beside nodes that lack the type. No test noticed: the format fixtures had two tables and a view, and none came from 0.5.0.

## Checking what is stored

| Option | Result |
|---|---|
| A second flag, `needs_version_6` | Rejected. The next release would repeat the mistake |
| A check in each schema statement | Rejected. The test has 13 statements that store a tree and 11 that store a type |
| One `min_cluster_version`, checked in the tree encoder and in `put_descriptor` | Chosen. Every tree and descriptor passes one of the two |

Collations needed more than a refusal. `relname::text` derives the collation `C` from type `name`, which sets bit 49 of
the stored type, and 0.5.0 cannot decode that. Such a view is valid in 0.5.0, so the encoder removes the collation
instead. That keeps the meaning, because all text has the order of its bytes below version 6.

The views of the schema `quorate` are listed as 0.5.0 has them, and not marked as they are added, so that a
new column needs version 6 without anybody marking it. Functions are marked; a unit test compares the registry with the
recorded signatures, and fails for an unmarked addition. Four additions were inside groups of version 4:
`row_security_active`, the `tid` operators, the standby functions and the text search types.

A routine body that is a string is not checked. It can build statements at run time, and the older node returns an error.

## Checking what was stored

| Option | Result |
|---|---|
| Samples encoded by today's code | Rejected. They record today's mistakes |
| Only opening a recorded directory | Misses what exists only briefly, such as a column rewrite or a joint configuration |
| Only decoding and encoding again | Misses two swapped fields of one type, and a renumbered enumeration |
| Both, on the whole log of a released program | Chosen. The log holds every intermediate descriptor |

An archive type in `decode_stored_log` collects the structures that the logs really hold, and the test requires that
set to equal the inventory. Structures that are private to one file, or that occur in other files than the log, have their
field lists in the inventory instead. For `TakeoverRecord`, `DeadlineProgress`, `IndexProgress`, `InvalidText`, `LeaseRecord`,
`RecoveryRecord` and the runtime record, that list is the only check, because only an interrupted operation or an inherited object leaves them.

With the positional `Trigger::parent_oid`, all six cases of releases 0.4.0 and 0.5.0 fail, and the decoder reports `expected 1 bytes, found 0`.

A wrong guess: that every structure encodes to its recorded bytes. The node metadata of 0.2.0 does not, because later
releases always write its trailing fields. The test compares the prefix for that structure alone.

With the refusals and the removal of collations disabled, 12 of the 16 cases of `test_additions_during_upgrade.py` fail.
