# The manual contradicted itself

Found by an independent listing of the promises (a model): 27 pairs of statements disagreed. Each was checked against the code. In these the product was right and one text omitted an exception that another page stated:

| Subject | Now stated |
|---|---|
| Open files, vanished clients, rounding of deadlines | One figure each, which the other pages link to |
| Rolling upgrade | A node keeps its release's defects until it is upgraded |
| `fdatasync`, a disk from before a replaced log | As in the fault model: one disk may forget, and a refused start loses nothing |
| Transfer limit | It bounds its own floor, and exempts a node that the quorum needs |
| Backup directory, backups of 0.1.0 | Missing, empty or interrupted; a cluster that still runs 0.1.0 |
| Damage on one node, snapshot room, bulk work | Which nodes refuse to start; 700 GB; one slow member can leave `synced` |
| `READ COMMITTED`, lost updates, lost locks | Which transactions wait; what each level excludes; a lock that is taken again |
| Order of grants, writers beside an online change | Retries and later blocks pass; up to 1 s |
| "Nothing was written", retry loops, replay | A procedure's committed parts; the limits of a restart; routines and temporary objects |
| SQLSTATEs, catalogs, privileges, cancellation, 1 GiB | The measured differences; `pg_trigger`; routines and types; 250 ms for sequences; which `COPY` |
| Manual pages | `--salvage`, `function-sort` and `tpcc` |

Two have their own files: [`ARRAY[x]`](array-of-domain-over-array.md), and the [certificate of a removed node](removed-node-certificate.md). Texts have no test.
