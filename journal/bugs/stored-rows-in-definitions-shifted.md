# ROW() and literals in stored definitions did not follow their type

- **Found by** independent testing of migrations, schema changes and field cases (a model).
- **Symptom:** after `DROP ATTRIBUTE`, a default `('(30,80)'::size).height` gave 30. After an added field, every `ROW(a, b)::t` got 42846, and the dump lost its table. A literal followed a renamed enum label and each session's time zone, and was refused in an index. A view over a function kept the old columns. A row from `unnest(a) x (w, h)` was stored with the aliases as its field names.
- **Cause:** those parts of a tree list fields by position, and a literal was stored as text.
- **Fix:** a literal is stored as a constant. `CatalogEditor::put_descriptor` finds the users of a changed type in the dependency graph, and `RowTypeAdapter` stores their trees again. Every path passes there: each action of a statement, a cascade, and the last step of an online rewrite. Loading a tree completes what an earlier `ADD COLUMN` left behind, if that is unambiguous.
- **Failed attempt:** the first version checked domains while it adapted a literal. Independent testing (a model) showed that this ran another role's function as the role that changed the type, and refused a new `NOT NULL` domain. Adapting now calls no function: a literal whose field gets a domain becomes `ROW()`, which each use checks.
- **Rejected:** adapting once at the end of the statement, because a later action of it already evaluates and creates definitions. Column numbers in the trees would need a new format, and a conversion. Refusing the change would forbid `ADD COLUMN` for a table whose row type one view constructs.
- **Cost:** a change of columns builds the dependency graph, in time proportional to the catalog. A cast of another record to the type, which PostgreSQL mostly lacks, makes adding or dropping a field fail with 0A000. A `RETURN` body is text, so its `ROW()` depends on every field. A row that 0.4.0 has already shifted cannot be recognized.
- **Tests:** `type_cases/definitions.sql`, `test_definitions_follow_their_types_after_the_upgrade`.
