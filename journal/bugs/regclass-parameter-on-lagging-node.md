# A regclass parameter named a missing object on a lagging node

- **Found by:** Independent testing of clients (a model).
- **Symptom:** `SELECT nextval($1)` got 42P01 for a sequence that another node had just created.
- **Cause:** Parameters were decoded outside the step that repeats a first statement's schema error
  on a linearizable snapshot.
- **Fix:** Parameters whose types use the catalog are decoded inside it.
- **Cost:** None.
- **Tests:** `test_regclass_parameter_names_sequence_created_through_other_node`.
