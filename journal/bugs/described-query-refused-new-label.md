# A described unnamed query on a lagging node refused a new enum label

- **Found by:** Independent testing of statement descriptions (a model).
- **Symptom:** After an acknowledged migration had replaced an enum, a query that was described, parsed
  again and bound with a new label in binary format got 22P02.
- **Cause:** Bind took the described enum, so its second attempt on a current snapshot inferred nothing.
- **Fix:** Bind infers the types, and takes the described ones only if a binary format differs.
- **Test:** `test_described_query_accepts_label_after_enum_migration`.
