# Row security makes a plan specific to its role

Plans were shared by all roles. Keeping that would need `bypasses OR (applies AND condition)` for each policy, and no
index serves such a disjunction. So a plan that touches a table with row security records its role, and is replaced
when another role needs it. Other plans are unchanged.

A policy is stored as the query `SELECT FROM table WHERE condition`, which reuses the storage, dependencies and
printing of views. An empty projection above the policies' filter lets only leakproof conditions pass.

**Wrong guess.** Column pruning runs before the optimizer too, and removed that projection as unused. A division by
a hidden row's zero then raised an error; the comparison with PostgreSQL found it.
