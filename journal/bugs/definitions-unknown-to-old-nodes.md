# An upgraded node stored definitions that older nodes could not bind

- **Found by** independent testing of upgrades (a model).
- **Symptom.** During a rolling upgrade from 0.1, `DEFAULT uuid_generate_v4()` or an index over such a function made the table fail with 42883 on every node that was not upgraded yet.
- **Cause.** Each node binds the stored text itself, and nothing tied the functions and system tables that 0.1 lacks to the cluster version.
- **Fix.** `make_stored_text` refuses them with 55000 below cluster version 2.
- **Later.** The same guard now covers the functions that 0.3 lacks, below version 4.
- **Test.** `test_definition_with_new_function_waits_for_every_node`.
