# A routine call on a lagging node cut its arguments

**Found by.** Independent testing of clients (a model).

**Symptom.** After `record_scan(date, real)` had become `(timestamp, float8)`, a call through a lagging node stored 18:30 as 00:00.

**Cause.** Only the parameter types of a statement that writes by itself were confirmed.

**Fix.** `CALL`, and a query that calls a routine that may write, count as writes for their inferred parameters.

**Cost.** The first Describe of such a call takes a round trip.

**Test.** `tests/cluster/clients/test_encoded_values.py`.
