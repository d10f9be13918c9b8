# An anonymous whole row in a view gained fields

- **Found by** independent testing of schema changes (a model). Release 0.4.0 did not have it.
- **Symptom:** after `ADD ATTRIBUTE`, `SELECT x FROM make_pair() WITH ORDINALITY x` in a view returned `(7,2,,1)` instead of `(7,2,1)`. `ROWS FROM` did the same.
- **Cause:** `RowTypeAdapter` rebuilt every whole row of a function from the item's current columns. That is right only for a row that has the composite type.
- **Fix:** an anonymous row keeps the columns that its stored arguments name, at their new positions.
- **Found later**, by independent testing of transactions (a model): such a row lost a dropped field, while an outer query kept selecting by position. It returned the next field or process memory, or crashed the node. The view now depends on those fields, as on 0.4.0. PostgreSQL allows the drop; renumbering would have to trace the record through every subquery.
- **Left:** SQL text can only say `x.*`, so a restored dump has the added fields, as for the whole row of a join. PostgreSQL 15's printed definition gains them too.
- **Open:** in a `RETURN` or `BEGIN ATOMIC` body, such a row gains later columns, as on 0.4.0. That body is text, whose whole rows have the current columns. No fix was tried; it has an expected failure.
- **Tests:** `test_anonymous_function_row_in_view_gains_no_field`, `test_view_depends_on_fields_of_anonymous_function_row`.
