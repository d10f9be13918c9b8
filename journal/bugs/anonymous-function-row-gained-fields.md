# An anonymous whole row in a view gained fields

- **Found by** independent testing of schema changes (a model). Release 0.4.0 did not have it.
- **Symptom:** after `ADD ATTRIBUTE`, `SELECT x FROM make_pair() WITH ORDINALITY x` in a view returned `(7,2,,1)` instead of `(7,2,1)`. `ROWS FROM` did the same.
- **Cause:** `RowTypeAdapter` rebuilt every whole row of a function from the item's current columns. That is right only for a row that has the composite type.
- **Fix:** an anonymous row keeps the columns that its stored arguments name, at their new positions.
- **Found later**, by independent testing of transactions (a model): such a row lost a dropped field, while an outer query kept selecting by position. It returned the next field or process memory, or crashed the node. The view now depends on those fields, as on 0.4.0. PostgreSQL allows the drop; renumbering would have to trace the record through every subquery.
- **Second fix:** a `RETURN` or `BEGIN ATOMIC` body is text, whose whole rows had the current columns. An anonymous one now has those that the body's references list. In a body of 0.4.0, it has those that [the body counts](inherited-bodies-counted-later-columns.md), so it keeps a column that was added before the upgrade.
- **Wrong guess:** that this holds for every anonymous row. `excluded` is one too, and must follow its table.
- **Dumps:** SQL text can only say `x.*`, so a restored view or body had the added fields, as in PostgreSQL 15. If the function has gained a field, it is now printed within a subquery that selects the former ones.
- **Left:** the whole row of a join has its tables' added columns after a restore, as in PostgreSQL 15.
- **Tests:** `test_anonymous_function_row_in_view_gains_no_field`, `test_view_depends_on_fields_of_anonymous_function_row`, `test_anonymous_function_row_in_standard_body_gains_no_field`, `test_dump_restores[anonymous_function_rows]`.
