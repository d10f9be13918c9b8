# An upgraded node computed other index entries for a standard body

**Found by.** Independent testing of the operator's tools, and then of the first fix (a model each).

**Symptom.** On 0.4.0, an indexed `RETURN` body called a later overload, or its `*` expanded a later field. An upgraded node missed that index's rows and admitted duplicates, until the index had been verified.

**Cause.** [Binding a body to the objects of its creation](standard-body-rebinding.md) changes results, but did not wait for the rules of version 5. The index also stayed in use during its verification.

**Failed attempt.** The first fix deferred only the overloads of `IMMUTABLE` bodies. An index reaches callees of any volatility, and a body that reads no table can still expand a composite value.

**Fix.** Until those rules apply, a body that `list_indexed_routines` returns runs without any bound names, as on 0.4.0. All other bodies are bound at once, and printed definitions always are. From that commit, any standard body in that list withdraws the indexes over routines until they are verified.

**Costs.**

- In a mixed cluster, such a routine has the defects of 0.4.0, also in a direct call. The list goes by name, so it includes a routine whose name an indexed body merely mentions.
- A plain `RETURN upper(code)` now withdraws the indexes too, so writes to a unique one [compare rows or wait](../version-5-rules.md) during the verification. Proving that a body keeps its meaning would need both analyses and a comparison of their trees.
- Until the rules apply, and only if some index has an expression, preparing a statement of a standard body builds the dependency graph.

**Open.** A stored generated column keeps the values of 0.4.0, while its function changes. Deferring the binding would only move that moment, since no step recomputes columns. The manual says to replace the function before the upgrade, which keeps its results. Also, the list does not follow a call through a view or a computed `EXECUTE` text.

**Test.** `tests/cluster/upgrades/test_indexed_standard_bodies.py`.

**Found in the second fix**, by independent testing (a model). Each statement of any standard body listed the indexed routines, which scanned each indexed body once for every routine: with 1,000 routines, a call took 4.3 s after each schema change. A substring search now precedes the scan. A call through a domain's check is not followed either, and has an expected failure. Following it was not tried, because the same list decides which functions cannot be replaced.

**Open.** The list goes by name, and includes temporary indexes. So until the rules apply, any role can defer the binding of another owner's `SECURITY DEFINER` body, and its temporary view then replaces that body's table, as on 0.4.0. `test_temporary_index_of_other_role_unbinds_no_body` is an expected failure. No fix was tried.
