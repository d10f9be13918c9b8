# Databases share one catalog

**Problem.** Tools connect to `postgres`, and test frameworks create a database per run. There was only `quorate`.

| Option | Verdict |
|---|---|
| A catalog per database | Not built. Schema changes of different databases would not conflict, and a template could keep its OIDs. But lock keys, statistics and all background work identify a table by its OID alone |
| One catalog, and a database in each schema | Chosen. A session's copy of the catalog filters every look-up and listing, so no system table needed a condition. Background work sees all databases |

The price is that copying a template would have to renumber OIDs inside stored trees, which is not built.

`postgres` and the templates exist while their descriptors have no row, and a drop stores an empty one. So neither the
bootstrap nor an upgrade writes anything. Keys that gained a database use zero for `quorate`, as in version 3.

**Wrong guess.** `CREATEDB` was added to the second optional part of a role's encoding without forcing the first, which
made the catalog undecodable on other nodes. Only a login through a second node showed it.
