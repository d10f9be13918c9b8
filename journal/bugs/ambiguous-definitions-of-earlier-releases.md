# Some definitions of earlier releases had lost their meaning (partly open)

- **Found by** independent testing of upgrades (a model), and a review of the stored text.
- **Symptom.** A `regclass` constant named another relation or none, a join's alias list named another column, or a `CHECK` compares differently.
- **Fixed: a join's alias list.** `DROP COLUMN` had not shortened it. The view's dependencies still record the columns that it read. If the text reads others, `repair_join_aliases` removes aliases until it reads exactly those. If that finds several repairs, or none among 1,000 candidates, the view gets 42P17. An earlier note held this to be unrecoverable, because nothing records when a column was dropped; the dependencies make that unnecessary.
- **Fixed: a `regclass` constant without its schema.** It was resolved with the search path of each session. It now means the only relation of that name, or the one that its view depends on. If several remain, the tree keeps a cast from text, which each use resolves as release 0.1 did.
- **Refused: a system view's `regclass` number.** 0.1 stored `'pg_tables'::regclass` as 12007, and 0.2 stored `'pg_stat_statements'::regclass` as 12007; 28 of the 31 numbers changed. Only later releases write the key of a relation's name, so such a constant gives 42P09, with the definition's name, if its relation lacks that key.
- **No fix is possible** for `CHECK (c > '10')` on a column that changed from `text` to `int`. It is stored exactly as that check on a column that changed from `bigint` (`test_earlier_releases_store_one_text_for_two_meanings`), and refusing it would stop all writes of correct tables. It has an expected failure. In full: the upgrade is a function of the stored data. Both histories leave equal descriptors and, for equal integer values, equal rows. Release 0.1 kept no former descriptor once the log and the merges had passed it. So the upgrade gives both checks one meaning, which is wrong for one of them, or refuses both.
- **Nor for a join's alias that shifted between two columns of one type** which the view reads anyway. Creating the view after the drop leaves the same text and dependencies (`test_view_with_two_meanings_keeps_its_rows`). The commits of the two descriptors do not order those events, because a later `GRANT` or `COMMENT` writes either again. The view keeps the rows that it had before the upgrade, and the log names it.
- **Why no narrower error either.** Release 0.1.0 stored no former type, and no time of a change. The only trace of a rewrite is a new storage identifier, which `TRUNCATE` leaves too, and which comes from another counter than a constraint's OID. So once any index of the cluster has been dropped or replaced, no later table can be shown to be unchanged. An error would have to name every inherited check with a quoted constant, such as `CHECK (day >= '2020-01-01')`, and those tables would refuse writes from the first upgraded node on. The upgrade itself changes nothing: the check is enforced as it has been since the type change, against which 0.1.0 rewrote the rows.
- **Workaround.** Create the definition again.
- **Tests.** In `tests/cluster/schema/test_stored_definitions.py`: `test_shifted_join_aliases_*`, `test_regclass_constant_without_schema_names_its_only_candidate`, and `test_*_is_printed_as_it_is_*`, which show that a dump reveals the case without a fix.
