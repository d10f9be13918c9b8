# A large `COPY` continued after it had lost its lock

- **Found by** independent testing of operations (a model). Release 0.4.0 has it too.
- **Symptom:** after a change of the sequencer, a `COPY` beyond 1 GiB replicated all its remaining input, and only then got 40001.
- **Cause:** a batch checked only the reservation, whose advisory lock survives that change. The table's lock was checked at the end.
- **Fix:** each batch checks the transaction's locks first.
- **Test:** `tests/cluster/transactions/test_load_failover.py`.
