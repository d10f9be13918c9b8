# A lagging node refused a new enum label in a query

- **Found by:** Independent testing of drivers (a model).
- **Symptom:** Right after `ALTER TYPE ... ADD VALUE` through one node, a query with that label got
  22P02 on another, although a missing object in a first statement is checked against the cluster.
- **Cause:** The check chose errors by SQLSTATE, and a missing label has that of any invalid input.
- **Fix:** The error names PostgreSQL's routine `enum_in`, and counts as a schema error.
- **Cost:** One round trip before a transaction's first statement reports an invalid label.
- **Test:** `test_query_accepts_enum_label_added_through_other_node`.
