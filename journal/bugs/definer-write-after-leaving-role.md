# A session wrote through definer functions of a role that it had left

- **Found by** independent testing of guards (a model).
- **Symptom:** after `SET ROLE` and a `REVOKE` of the membership, direct writes failed, but those of a definer function committed.
- **Cause:** the check compared the session user with the role in effect, so it was skipped while that was a function's owner.
- **Fix:** it compares the session user with the argument of `SET ROLE`, for every write.
- **Cost:** none.
- **Test:** `test_definer_function_cannot_write_after_user_left_role`.
