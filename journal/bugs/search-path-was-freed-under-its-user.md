# A search path was freed while a caller referred to it

- **Found by** `test_scan_runs_no_function_as_reader`, before a release.
- **Symptom:** SIGSEGV or XX000 for a composite literal whose field has a domain that calls a function.
- **Cause:** the analysis saves and restores `StatementContext::search_path`, a span of the session's vector. The function's own path made that vector grow.
- **Fix:** the session keeps each distinct path until its transaction ends, so no saved span dangles.
- **Cost:** one look-up in a small map for each change of the path.
- **Test:** that test's case with `'(1)'::pair`.
