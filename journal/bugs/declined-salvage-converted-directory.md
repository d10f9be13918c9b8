# A declined salvage locked the earlier release out

- **Found by** independent testing of the operator's tools (a model).
- **Symptom:** `recover --salvage` printed `nothing was changed`, and 0.3.0 then refused the directory.
- **Cause:** opening the storage raises the format in `identity`, also when it opens the salvage's copy.
- **Fix:** only opening the node's own storage does.
- **Cost:** none.
- **Test:** `test_declined_salvage_keeps_directory_of_earlier_release`.
