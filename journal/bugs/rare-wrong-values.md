# Six rare results differed from PostgreSQL's

Found by independent testing of sessions and clients (a model). Each has a case in `tests/cluster/queries/test_postgresql_results.py`.

| Symptom | Cause | Fix |
|---|---|---|
| `current_setting` kept its first row's value beside `set_config` | Stable results are cached per execution | `set_config` clears that cache |
| `json_agg(ROW(t.id))` had the keys of `json_agg(t)` | Rows were compared without their field names | The names are compared |
| `scale(x) = 1` over `EXCEPT` returned a removed row | The condition moved into both inputs | One that can tell equal values apart stays above |
| `jsonb_to_record` read `"5"` as seconds for `interval minute` | The modifier was applied after parsing | It is parsed like a literal |
| `ntile` was NULL for a whole partition after a first NULL | It read the first row's argument | It starts at the first that is not NULL |
| ActiveRecord lost defaults with a backslash, and intervals | They printed as `E'...'`, and ignored `IntervalStyle` | A constant default prints in PostgreSQL's form |
