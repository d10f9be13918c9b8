# Some definitions of earlier releases have lost their meaning (open)

- **Found by** independent testing of upgrades (a model), and a review of the stored text.
- **Symptom.** A `regclass` constant names another relation or none, a join's alias list names another column, or a `CHECK` compares differently.
- **Cause, and why no fix was made.**
  - 0.1 stored a system view as its number, and 0.2 renumbered them. No definition records its release, and one cluster can hold both numberings.
  - An untyped `regclass` default was stored as written, without the search path of its author. It resolves as it did before the upgrade.
  - `CHECK (code > '10')` after a change from `text` to `int` is stored exactly as that check on a column that always was an `int`.
  - A shifted alias list does not record whether a column was dropped before or after the view was created. The view's dependencies would show the mismatch, but refusing the view would only replace the column that it has returned since the drop by an error.
- **Workaround.** Create the definition again.
- **Tests.** `test_regclass_default_of_earlier_release_names_same_relation` and `test_definition_changed_by_earlier_release_regains_its_meaning`, expected failures.
