# Assigning several fields of a column repeated the earlier values

- **Found by** independent testing of composite types (a model).
- **Symptom:** `SET r.a = f(), r.b = 1, r.c = 2` on a type with ten fields called `f` 81 times, and committed each of its writes. Seven assignments got 54001.
- **Cause:** each assignment built a row that selected every other field from the expression of the previous one.
- **Fix:** it evaluates that expression once, in a `let`.
- **Cost:** none.
- **Test:** `field_assignments_are_evaluated_once` in `type_cases/definitions.sql`.
