# The checks of nested domains ignored timeouts

**Found by.** Independent testing of clients and privileges (a model).

**Symptom.** Each of 45 domains had a check that cast to the previous one. One cast then needed 2^45 checks, which no timeout ended, and the node refused new clients. The same test passed on 0.4.0, for a reason that was not examined.

**Cause.** Interrupts were checked once per row, and not within the check of one value.

**Fix.** Each check of a domain's value counts as a step.

**Test.** `tests/cluster/resources/test_nested_domains.py`.
