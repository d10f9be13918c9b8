# A large `COPY` stored another enum value

- **Found by** independent testing of recorded leads (a model).
- **Symptom:** two labels exchanged their names during a `COPY` whose first rows had none. It succeeded, and stored `paid` for `open`.
- **Cause:** workers read labels from a catalog that certifies nothing, and the session had looked none up.
- **Fix:** the loader certifies every enum of its columns and expressions before the first worker starts.
- **Rejected:** repeating the workers' look-ups on the session. A load beyond 1 GiB advances its snapshot and keeps its catalog, so a look-up that is certified later would miss a rename in between.
- **Cost:** a large `COPY` conflicts with a change of such an enum even if it has only NULLs.
- **Test:** `test_load_conflicts_with_renamed_enum_label`.
