# One descriptor per type

## Problem

A type was an OID and a modifier. Its text and binary formats, modifiers, key encoding and classification were eight switches and many lists of OIDs, each with a default that a new type would silently inherit. Every even OID from 16384 on was an enum, and every odd one an array, so no other user-defined type was possible.

## Options

| How a `Type` finds its descriptor | Outcome |
|---|---|
| Through the catalog at each use | Rejected. Casts, output and functions would all need the catalog, and each look-up is a certified read |
| Through a registry by OID, for the whole process | Rejected. Two uncommitted transactions allocate the same OID |
| By a pointer to a descriptor that the catalog owns | Rejected. Types are copied into plans, record values, spill files and replay requests, which outlive a catalog or are decoded without one |
| **By the OID of a static descriptor, inside the `Type`** | Chosen. A type stays a plain value, of 12 bytes instead of 8 |

A descriptor says how values behave, and all enums share one. What differs between them, such as names and labels, stays in the catalog. Only `Catalog::find_type()` turns a user OID into a type, so a parameter that is declared with an unknown one is now refused.

The encoding of enums is unchanged. Any other descriptor of a user-defined type goes into the upper half of the encoded OID.

## Cost

Nanoseconds of processor time per value, over `int8`, `int4`, `text` and `timestamptz`, in three alternating runs on a busy machine:

| | Switches | Descriptors |
|---|---|---|
| Binary output and input | 21, 19, 18 | 20, 22, 19 |
| Text output | 30, 20, 20 | 19, 18, 23 |

A first version had one binary format for all integers, which looked up the width again. It took 28 to 29.

Output used to follow a value's own kind, and now follows its type. A temporary check found no value whose kind differed from its descriptor's, in the query, differential and client tests and in a scan of every system table.

## Adding a type

| Kind | Descriptor | Still to build |
|---|---|---|
| A built-in scalar or range | One entry in `builtin_types.cc`, with a text and a binary format. Its array type and its rows in `pg_type` follow | Its casts and functions, and a `ValueKind` if none orders it correctly |
| A domain | That of its base type. A unit test checks input, output, modifiers and arrays for such a type | Its catalog object and constraints. Casts and overloads must first reduce it to its base type, since they compare OIDs. `get_element_type()` assumes that a user-defined array is not a domain |
| A composite | That of `record`, whose values carry their fields | Input, which needs the fields from `TypeCatalog` |

Casts remain code, because they relate two types.
