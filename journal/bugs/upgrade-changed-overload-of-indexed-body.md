# An upgraded node computed other index entries for a standard body

**Found by.** Independent testing of the operator's tools (a model).

**Symptom.** On 0.4.0, an indexed `RETURN` body called an overload that was created after it. An upgraded node missed that index's rows and admitted duplicates, until the index had been verified.

**Cause.** [Binding a body to the routines of its creation](standard-body-rebinding.md) changes a result, but did not wait for the rules of version 5. The index also stayed in use during its verification.

**Fix.** An `IMMUTABLE` body binds its routines only under those rules. An index is withdrawn during its verification if such a body names a routine that it is not bound to.

**Cost.** In a mixed cluster, a later overload still takes over the calls of an `IMMUTABLE` body, as on 0.4.0.

**Not gated.** The columns that a body sees, and the overloads of a callee that is not `IMMUTABLE`. A correctly declared function reads no table and calls no such routine, but it can expand a composite value that has gained a field. The same testing found that the upgrade step for `*` was only in the changelog; the manual now has it too.

**Test.** `tests/cluster/upgrades/test_overloads_in_indexed_bodies.py`.
