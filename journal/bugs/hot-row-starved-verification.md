# A row that kept changing stopped the verification of its index

- **Found by** independent testing of upgrades (a model), in 1 of 40 runs.
- **Symptom.** An index over a function stayed unverified for as long as clients updated another column of a row whose entry was wrong.
- **Cause.** A step certified each row that it repaired, and lost every attempt. Those updates do not write the entry, so they did not repair it either.
- **Fix.** As in an online build, a step conflicts only through the entry's key, which every write that matters puts or removes. It still certifies the row where it replaces another row's entry, or copies a deadline.
- **Test.** `test_verification_ends_beside_updates_of_one_row`.
