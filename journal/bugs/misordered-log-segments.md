# A segment that started before its predecessor aborted recovery

- **Found by** `log_fuzzer`, in a long run and then in the CI's short one, whose fixed seed does not make it repeatable.
- **Symptom:** `Log::open` failed an assertion in `ExtentList::summarize_prefix`.
- **Cause:** recovery joined the manifest's extents to the active segment without comparing their positions. The fuzzer had changed a header and its checksum; no such log was seen on a node.
- **Fix:** extents that are out of order are damage, and are treated like those before a missing segment.
- **Cost:** none.
- **Test:** `log_fuzzer_corpus`, with both inputs.
