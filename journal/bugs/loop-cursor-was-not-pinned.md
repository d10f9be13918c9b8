# Replacing the cursor of a FOR loop ended the node

- **Found by** independent testing of routines and of guards (a model).
- **Symptom:** a loop's body closed its cursor, opened another of that name, and committed. An integer was then used as a pointer.
- **Cause:** `COMMIT` stores the remaining rows under the columns that the loop recorded, and nothing kept the cursor from being closed.
- **Fix:** `CLOSE`, in PL/pgSQL or SQL, gets 24000 while any running routine loops over the cursor. Only a routine can issue one then, so the check walks the activations and needs no state in the session.
- **Cost:** none.
- **Test:** `cursor_of_loop_is_pinned` in `type_cases/variables.sql`.
