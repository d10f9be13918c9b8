# Certifying and sharing the catalog

## Problem

A write certified the descriptors of the tables that it scanned or wrote, through five explicit calls. It did not certify the views, schemas, enums and roles on the way there. An insert through a replaced view landed in the retired table, and a dropped role still committed. More calls would have fixed the known cases and left the next look-up to be forgotten.

Separately, every other node decoded the whole catalog after each schema change, once per waiting client, and each idle connection kept the copy that it had last used. With 10,000 tables and ten `TRUNCATE`s a second a node passed 6 GiB.

## Certification

| Option | Outcome |
|---|---|
| Certify the catalog's header | One key, but any schema change aborts every writer. |
| The same, and resubmit if the origin finds its dependencies unchanged | Each schema change costs every write in flight a round trip, and a stream of changes starves them. |
| A fiber-local recorder under a shared catalog | Hidden state, and the sequencer's reruns and the online scans have no fiber. |
| Statements get a handle to the catalog that reports each look-up | Built. There is no accessor that skips the report, and the handle cannot be copied without naming its observer. |

A plan records the keys that planning read, and its instance adds those of the last role's privilege check. An execution repeats that list, so it makes no look-up.

A name that was not found has no descriptor, yet `CREATE TABLE app.t` must abort a write that resolved `t` to `public.t`. The first idea was to let the schema change remove a key for the name, which stores nothing. Revalidation compares two snapshots, though, and would see no change from absent to absent. So the change puts a row, under a 16-bit hash of the name. That bounds the rows at 65,536 and the key at 4 bytes; a collision costs one retry. The rows are outside the catalog's prefix, where the previous release ignores them.

With the default search path a write carries three more keys than before, 15 bytes: its role, the schema `public`, and the absent schema that is named after the role. In a profile of `evening-sort` on one node, certifying catalog keys took 1.2% of the SQL threads, the tables' keys and one redundant call included.

## Sharing

The maps are persistent treaps, so a version costs the paths to what changed. A two-level array of chunks is simpler, but by arithmetic it copies 30 KB per change at 50,000 objects, and each of 10,000 idle connections may hold another version. The `immer` library has no ordered map, and the system tables list objects by OID.

Each change also appends its OIDs to one row of at most 1 KiB. A node reads that row and then only the changed descriptors. If the row does not reach a version that it has, or a node of the previous release made the change, it compares all descriptors and still shares the unchanged ones. One caller loads a version while the others wait.
