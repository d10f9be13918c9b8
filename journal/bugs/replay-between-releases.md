# A replay ran on another release

- **Found by** independent testing of upgrades (a model).
- **Symptom:** during a rolling upgrade, a 0.3.0 sequencer stored the internal bytes of an `inet` parameter as text, and `RETURNING NULLIF(date, timestamp)` came back as a date in the year 1728035485274.
- **Cause:** both releases accepted version 3 of the replay request. Parameters and results travel as stored values without their types, and the releases derive different types from the same text.
- **Fix:** the request's version is the latest cluster version of the release, so it rises with each one. Sequencers already decline every other value, and the origin then retries by itself.
- **Rejected:** checking the parameters for new types. It misses the results, and every later fix of an expression's type would repeat the bug.
- **Cost:** until the upgrade ends, hot rows are slower on nodes whose release differs from the sequencer's, and their replayable blocks get 40001 like any other.
- **Test:** `test_hot_row_keeps_parameter_and_result_types`.
