# A new standard body selected another field of `ROW(t.*, ...)`

- **Found by** independent testing of routines (a model). Release 0.4.0 did not have it.
- **Symptom:** in a `RETURN` body, `(ROW(t.*, 7, 8, 9)).f2` gave 7 instead of the table's second column, and `(ROW(t.*)).f2` got 42703.
- **Cause:** analysis discards the other fields, so their columns had no reference, and the next analysis hid them from the `*`.
- **Fix:** a `*` outside a select list records each of its columns.
- **Cost:** dropping such a column needs `CASCADE`.
- **Test:** `test_standard_body_selects_its_field_after_star`.
