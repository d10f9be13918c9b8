# A repeated `recover` failed, or reported no loss

- **Found by** independent testing of the operator's tools (a model).
- **Symptom:** after a kill, `recover --log` was refused because the log did not continue the node's position. A repeated salvage printed `No row is lost.`, although 249 rows were.
- **Cause:** the first attempt had already given the storage a new epoch, or replaced it by the repaired copy. The repetition inferred everything from that storage.
- **Fix:** `recovery-incomplete` holds what the attempt used and reported. A repetition skips a log that the storage has passed, prints the earlier summaries, and accepts the same report directory without overwriting a file.
- **Cost:** none.
- **Test:** `test_killed_recover_can_be_repeated`, which kills the command at each sync.
