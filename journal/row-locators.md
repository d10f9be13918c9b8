# ctid without physical addresses

## Problem

`postgres_fdw` updates a row by `SELECT ctid ... FOR UPDATE` and then `WHERE ctid = $1`, and scripts remove duplicates or
delete in batches by it. The type has 48 bits, which the client parses and prints again. A row's key has up to 8 KiB.

## Options

| Option | Verdict |
|---|---|
| A hash of the key | Among 500 million rows, 48 bits collide about 440 times, and each look-up is a scan. Not built |
| A number stored with each row, and an index on it | Every write would pay for a feature that few use. Not built |
| A dictionary for every value that a statement computes | A self-join on `ctid` would need memory for the table. Not built |
| The whole identity inside the server, and a handle only at the boundary | Built |

A value has the table's OID, the key, and a 128-bit hash of the columns. The key alone is not enough: the wrapper may
send one value twice, after another row has taken that key. The commit's sequence number would distinguish versions
exactly, but rows that the transaction wrote have none, and no scan delivers it. With the hash, `ctid` is an ordinary
expression, and neither the executor nor a statement without it changed. An update that changes no value keeps it.

The planner adds the equality of the key to each equality of `ctid`, so the existing index matching does the look-up.

An unknown handle is an error rather than no match. Export tools divide a table by ranges such as `ctid < '(1000,0)'`, and
would otherwise copy nothing without noticing.
