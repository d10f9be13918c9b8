# A rerun executed COPY data as SQL

- **Found by:** independent testing of clients (a model).
- **Symptom:** In one Query message with `COPY FROM`, `COMMIT` and a write that lost a conflict, the
  rerun gave 08P01, or executed a line of the data with the loader's privileges.
- **Cause:** The dispatcher handles the message again, but its body pointed into the reader's
  buffer, which `COPY` overwrites or frees.
- **Fix:** `COPY` reads into a new buffer, and the reader retains the old one until the next
  command, so a command's body is valid for as long as it is handled. `COPY` is the only read within
  a command.
- **Cost:** One allocation per `COPY`.
- **Tests:** `RerunTest.RerunAfterCopyRunsTheOriginalQuery`.
