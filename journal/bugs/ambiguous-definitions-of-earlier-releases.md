# Some definitions of earlier releases had lost their meaning (partly open)

- **Found by** independent testing of upgrades (a model), and a review of the stored text.
- **Symptom.** A `regclass` constant named another relation or none, a join's alias list named another column, or a `CHECK` compares differently.
- **Fixed: a join's alias list.** `DROP COLUMN` had not shortened it. The view's dependencies still record the columns that it read. If the text reads others, `repair_join_aliases` removes aliases until it reads exactly those. If that finds several meanings, or none among 1,000 candidates, the view gets 42P17. An earlier note held this to be unrecoverable, because nothing records when a column was dropped; the dependencies make that unnecessary.
- **Fixed: a `regclass` constant without its schema.** It was resolved with the search path of each session. It now means the only relation of that name, or the one that its view depends on. If several remain, the author's search path is lost, and the statement gets 42P09.
- **Cost.** A default or check with such a constant fails, once two schemas have the name, until it is created again; it used to work in sessions with a suitable search path.
- **Refused: a system view's `regclass` number.** 0.1 stored `'pg_tables'::regclass` as 12007, and 0.2 stored `'pg_stat_statements'::regclass` as 12007; 28 of the 31 numbers changed. No definition records its release. In a cluster that one of them created, such a constant gives 42P09, with the definition's name.
- **No fix is possible** for `CHECK (c > '10')` on a column that changed from `text` to `int`. It is stored exactly as that check on a column that changed from `bigint` (`test_earlier_releases_store_one_text_for_two_meanings`), and refusing it would stop all writes of correct tables. It has an expected failure.
- **Workaround.** Create the definition again.
- **Tests.** In `tests/cluster/schema/test_stored_definitions.py`: `test_shifted_join_aliases_*`, `test_ambiguous_regclass_constant_of_earlier_release_is_refused`, and `test_*_is_printed_as_it_is_*`, which show that a dump reveals the case without a fix.
