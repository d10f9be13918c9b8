# One silent node stopped the archive for 30 s

- **Found by** independent testing of the operator's tools (a model).
- **Symptom:** with one of three nodes paused, the archive lacked the next 30 s of commits, and then fell 5 s behind at every idle poll.
- **Cause:** the archiver asked every node in turn, each with a timeout of 30 s.
- **Fix:** the timeout follows the duration of the last reply, from 1 s, and doubles after a timeout. A node that timed out is skipped for a minute, unless the archive stalls.
- **Cost:** on a slow link, the first large reply may be requested several times.
- **Test:** `test_archiver_passes_over_a_paused_node`.
