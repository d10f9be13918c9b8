# A built-in function won although the search path put `pg_catalog` last

**Found by.** Independent testing of routines (a model).

**Symptom.** With `search_path = public, pg_catalog`, `now()` did not call `public.now()`.

**Cause.** A user's routine with the signature of a built-in one was never a candidate. The names of types and relations had the same rule.

**Fix.** The schemas before an explicit `pg_catalog` come first, for functions, types and relations, and a printed definition qualifies a hidden built-in function. This starts with cluster version 5, because an index may store the results of a routine with such a path.

**Test.** `tests/cluster/routines/scripts/standard_bodies.sql`.
