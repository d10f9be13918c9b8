# A retry's setval waited for its own implicit lock

- **Found by:** Independent testing of requests (a model).
- **Symptom:** Three clients that call `nextval` and `setval` in blocks committed 3 times in 10 s,
  and single statements took up to 15 s.
- **Cause:** After two losses, the retry locked the sequence's key. `setval` commits separately,
  under another lock owner.
- **Fix:** Only rows and the catalog are locked implicitly.
- **Cost:** Such blocks still get 40001 when another session's `setval` follows their `nextval`, as
  the manual says.
- **Tests:** `RerunTest.RetryAfterAnotherSetvalTakesNoImplicitLock`.
