# A row could not be deleted while its index's function failed

- **Found by** independent testing of migrations (a model).
- **Symptom:** after a table that an indexed function reads was dropped, `DELETE` and `UPDATE` got the function's error. PostgreSQL never computes an old row's key.
- **Cause:** removing an entry needs its key, which is computed again.
- **Fix:** if that fails, `IndexEntrySearch` finds the row's entries by reading the index. A cancellation, a conflict or a failure of the node still ends the statement, and so does the error during an index's build or verification.
- **Found in the fix**, while checking `test_key_of_old_row_stores_no_unchecked_value`: the failed call's writes stayed, so a row without its parent committed. Ending the statement then left that row undeletable, so those writes are now rolled back. To spare other functions the savepoint, the first call may not write; if it tries, it is repeated under one. See `test_failed_index_function_leaves_no_write`.
- **Rejected:** searching the index whenever the function writes. Each change of a row would read the whole index, and miss an entry that the same statement has added since.
- **Rejected:** leaving the entry. Scans skip it, but a unique index would refuse its key for good, and `verify` would report it.
- **Cost:** one read of the index for each 4 MiB of entries, and for each row if a large table's rows are changed in descending or random order.
- **Test:** `test_row_is_deleted_after_index_function_lost_its_table`.
